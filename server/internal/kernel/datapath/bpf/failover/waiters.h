// A successor notes the clients whose packets it copies. If their holder dies,
// the agent has each sent a reset (resets.h), so that none sleeps until its next retransmission.
// That may be a minute later, so a note must go once its client turns out to have a connection that lives.
#pragma once

#include "../handoff/closing.h"
#include "successor.h"

struct waiter {
	__u32 ack;
	__u32 holder;
	__u32 other; // a second holder, which must die too, or zero
};

// The agent empties this. It has room for all of the largest gateway's clients. One that finds none is reset when it next sends.
TRIE(struct flow, struct waiter, 1 << 20) waiting_for SEC(".maps");

// One word: whether the waiters are reset only in their turns.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u32);
} resets_paced SEC(".maps");

// These two are global, since a trie's key on their callers' stacks costs Linux 6.1's verifier a quarter of its limit.
__noinline int put_waiter(const struct flow *flow, __u32 ack, __u32 holder, __u32 other)
{
	if (!flow)
		return 0;
	struct waiter now = {ack, holder, other}, *noted = trie_find(&waiting_for, *flow);
	if (!noted)
		trie_put(&waiting_for, *flow, &now);
	else if (!other || noted->other) // one that names a single holder says more
		*noted = now;
	return 0;
}

__noinline int forget_waiter(const struct flow *flow)
{
	if (flow && trie_find(&waiting_for, *flow)) // which takes no lock
		trie_delete(&waiting_for, *flow);
	return 0;
}

// note_waiter takes a copy. That was queued behind its original, so a handshake which that finished has a socket.
INLINE void note_waiter(struct __sk_buff *skb, const struct flow *flow, __be16 type, const struct tcp_header *in, route_t route, __u32 other)
{
	if (in->flags & TCP_RST || !(in->flags & TCP_ACK))
		return;
	__u32 state = socket_state(skb, flow, type);
	if ((state != BPF_TCP_CLOSE && state != BPF_TCP_LISTEN) || has_just_closed(flow))
		return;
	put_waiter(flow, bpf_ntohl(in->ack), route_peer(route), other);
}

INLINE bool awaits_its_turn(const struct flow *flow)
{
	__u32 only = 0, *paced = bpf_map_lookup_elem(&resets_paced, &only);
	return paced && *paced && trie_find(&waiting_for, *flow);
}
