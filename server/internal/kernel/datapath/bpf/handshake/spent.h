// Linux takes a cookie whenever its tuple has no socket. If a connection moves away, and dies with its
// next gateway, its client's repeats may come back here. They must not open it again. See spent.go.
#pragma once

#include "../packet/flow.h"

// One word: when this kernel last made a cookie, on CLOCK_MONOTONIC.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u64);
} last_cookie SEC(".maps");

// The tuples that have been dumped while they could still have a valid cookie, and till when that is.
TRIE(struct flow, __u64, 1 << 22) spent_cookies SEC(".maps");

INLINE bool has_spent_cookie(const struct flow *flow)
{
	__u64 *until = trie_find(&spent_cookies, *flow);
	return until && bpf_ktime_get_ns() < *until;
}

// note_new_handshake is for a SYN-ACK, which gives the tuple a new client.
INLINE void note_new_handshake(const struct flow *flow, bool cookie)
{
	__u32 only = 0;
	__u64 *last = cookie ? bpf_map_lookup_elem(&last_cookie, &only) : NULL;
	if (last)
		*last = bpf_ktime_get_ns();
	if (trie_find(&spent_cookies, *flow)) // which takes no lock
		trie_delete(&spent_cookies, *flow);
}
