// Held packets are lost with their agent, and clients whose tries are lost back off. So the gate
// keeps one of each flow's for the next agent. The answer to that sets its client going again. See tries.go.
#pragma once

#include "../gate/arrival.h"

#define LONGEST_TRY 1600

struct held_try {
	__u64 handoff;
	__u32 seq; // in host order
	__u16 length;
	__u16 wants_answer;
	__u8 frame[LONGEST_TRY];
};

// By a hash of the flow.
TRIE(__u64, struct held_try, 1 << 14) held_tries SEC(".maps");

// Where one is made whole, since the stack has no room for it.
struct {
	__uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct held_try);
} draft_try SEC(".maps");

// store_try prefers the earliest data. It is not inlined, so that the verifier goes through it only once.
__noinline int store_try(struct __sk_buff *skb, __u64 hash, __u64 handoff, __u32 seq, __u32 wants_answer)
{
	__u32 only = 0;
	struct held_try *had = trie_find(&held_tries, hash), *t = bpf_map_lookup_elem(&draft_try, &only);
	if (!t || (had && had->handoff == handoff && (!wants_answer || (had->wants_answer && (__s32)(seq - had->seq) > 0))))
		return 0;
	__u64 last = skb->len - 1;
	asm volatile("" : "+r"(last)); // or the compiler checks another register than it passes
	if (last >= LONGEST_TRY)
		return 0;
	asm volatile("" : "+r"(last));
	if (bpf_skb_load_bytes(skb, 0, t->frame, last + 1))
		return 0;
	t->handoff = handoff;
	t->seq = seq;
	t->length = skb->len;
	t->wants_answer = wants_answer;
	return trie_put(&held_tries, hash, t);
}

// keep_try takes a frame as it goes to the hold. A SYN would be too old.
INLINE void keep_try(struct __sk_buff *skb, struct arrival *a, __u64 handoff)
{
	struct network n = {};
	if (!(a->tcp.flags & TCP_SYN) && skb->len <= LONGEST_TRY && read_network(skb, INNER_OFFSET, a->type, &n))
		store_try(skb, a->by.hash, handoff, bpf_ntohl(a->tcp.seq), data_length(&n, &a->tcp) || a->tcp.flags & TCP_FIN);
}
