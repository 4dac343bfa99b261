// Tuples on which no new client may begin, since the wait for their handshake cannot be renewed. See core/handoff/handshakes_reserved.go.
#pragma once

#include "half_open.h"

// Until when, on CLOCK_MONOTONIC.
TRIE(struct flow, __u64, 1 << 18) reserved SEC(".maps");

// is_later_clients_syn is true of a repeat too, if a flood has taken the place of the first.
INLINE bool is_later_clients_syn(const struct flow *flow, __u64 hash, const struct tcp_header *tcp)
{
	if ((tcp->flags & (TCP_SYN | TCP_ACK)) != TCP_SYN)
		return false;
	__u64 *until = trie_find(&reserved, *flow);
	if (!until || bpf_ktime_get_ns() >= *until)
		return false;
	struct syn *s = syn_place(hash);
	return !s || s->tag != (__u32)hash || s->seq != tcp->seq;
}
