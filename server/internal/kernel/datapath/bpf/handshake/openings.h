// No kernel can be given another's half-open socket or SYN cookie. So the gate notes what each handshake has settled,
// agents pass that on, and the gate of the bucket's owner reports the client's answer. See core/handoff/handshakes_moved.go.
#pragma once

#include "../packet/tunnel.h"

#define LAST_SYNS (1 << 12)

struct whole_header {
	struct tcp_header tcp;
	__u8 options[40];
};

// By a hash of the flow. Each is needed only until the kernel has answered it.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, LAST_SYNS);
	__type(key, __u32);
	__type(value, struct whole_header);
} last_syns SEC(".maps");

struct opening {
	struct whole_header syn, syn_ack;
	__u64 time; // of the SYN-ACK, on CLOCK_MONOTONIC
};

// This kernel's handshakes, until they finish. One that a flood pushes out cannot move.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 14);
	__type(key, struct flow);
	__type(value, struct opening);
} openings SEC(".maps");

struct moved_opening {
	__u64 terms[4];  // steering.Terms, which only agents read
	__u64 forgotten; // on CLOCK_MONOTONIC, or zero while it may be finished here
};

// Those that have moved, here or from here, by steering.OpeningKey. Another gateway may finish one, so this kernel must
// not take its cookie. So nothing pushes one out before that has expired, and none moves unless there is room.
TRIE(struct flow, struct moved_opening, 1 << 17) moved_openings SEC(".maps");

// The keys of those whose clients have answered.
struct {
	__uint(type, BPF_MAP_TYPE_QUEUE);
	__uint(max_entries, 1 << 12);
	__type(value, struct flow);
} acknowledged SEC(".maps");

// And of those whose clients have reset them.
struct {
	__uint(type, BPF_MAP_TYPE_QUEUE);
	__uint(max_entries, 1 << 12);
	__type(value, struct flow);
} reset_openings SEC(".maps");

// A reset may acknowledge nothing. This gives a moved handshake's number, by its client's.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 15);
	__type(key, struct flow);
	__type(value, __be32);
} moved_by_client SEC(".maps");

INLINE bool read_whole_header(struct __sk_buff *skb, __u32 at, struct whole_header *h)
{
	if (!h || bpf_skb_load_bytes(skb, at, &h->tcp, sizeof(h->tcp)))
		return false;
	__u64 length = (h->tcp.offset >> 4) * 4 - sizeof(h->tcp);
	asm volatile("" : "+r"(length)); // or the compiler merges checks that the verifier needs
	if (length > sizeof(h->options))
		return false;
	asm volatile("" : "+r"(length));
	return length < 4 || !bpf_skb_load_bytes(skb, at + sizeof(h->tcp), h->options, length);
}

INLINE struct whole_header *last_syn(__u64 hash)
{
	__u32 index = hash >> 32 & (LAST_SYNS - 1);
	return bpf_map_lookup_elem(&last_syns, &index);
}

// note_opening takes a SYN-ACK.
INLINE void note_opening(struct __sk_buff *skb, const struct flow *flow, __u64 hash, __be32 seq)
{
	static const struct opening blank;
	struct opening *o = bpf_map_lookup_elem(&openings, flow);
	if (!o || o->syn_ack.tcp.seq != seq) { // else it is a repeat, and the first SYN's terms stand
		struct whole_header *syn = last_syn(hash);
		bpf_map_update_elem(&openings, flow, &blank, BPF_ANY);
		if (!syn || !(o = bpf_map_lookup_elem(&openings, flow)))
			return;
		o->syn = *syn; // the agent checks that the two match
	}
	struct network n = {};
	if (read_network(skb, ETH_HLEN, skb->protocol, &n) && read_whole_header(skb, n.payload, &o->syn_ack))
		o->time = bpf_ktime_get_ns();
}

// answers_moved_opening takes a segment that has no connection here. The kernel would reset it.
INLINE bool answers_moved_opening(struct flow *flow, const struct tcp_header *tcp)
{
	if ((tcp->flags & (TCP_SYN | TCP_RST | TCP_ACK)) != TCP_ACK)
		return false;
	flow->zero = tcp->ack;
	struct moved_opening *o = trie_find(&moved_openings, *flow);
	bool answers = o && !o->forgotten;
	if (answers)
		bpf_map_push_elem(&acknowledged, ON_STACK(*flow), BPF_EXIST);
	flow->zero = 0;
	return answers;
}

// reset_moved_opening takes a reset that has no connection here. As in Linux, only the exact number counts.
INLINE void reset_moved_opening(struct flow *flow, const struct tcp_header *tcp)
{
	flow->zero = tcp->seq;
	__be32 *seq = bpf_map_lookup_elem(&moved_by_client, ON_STACK(*flow));
	if (seq) {
		flow->zero = *seq;
		struct moved_opening *o = trie_find(&moved_openings, *flow);
		if (o && !o->forgotten) {
			o->forgotten = bpf_ktime_get_ns();
			bpf_map_push_elem(&reset_openings, ON_STACK(*flow), BPF_EXIST);
		}
	}
	flow->zero = 0;
}

INLINE bool answers_past_opening(struct flow *flow, const struct tcp_header *tcp)
{
	flow->zero = tcp->ack;
	bool answers = trie_find(&moved_openings, *flow);
	flow->zero = 0;
	return answers;
}
