// The fence comes before the link's queue, so a handoff waits until its sockets are charged for nothing there.
// But nobody can ask a socket that has closed, and none is charged for a clone. The agent sends a marker after those: see queue.go.
#pragma once

#include "../packet/flow.h"

#define CLONED (1 << 16)

// By a hash of the flow: when a clone last went to the queue, on CLOCK_MONOTONIC. Flows that share a word only wait longer.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, CLONED);
	__type(key, __u32);
	__type(value, __u64);
} cloned SEC(".maps");

INLINE void note_clone(__u64 hash)
{
	__u32 index = hash >> 32 & (CLONED - 1);
	__u64 *when = bpf_map_lookup_elem(&cloned, &index);
	if (when)
		*when = bpf_ktime_get_ns();
}

// let_marker_out addresses it to its sender, so that it goes no further than the first switch.
INLINE int let_marker_out(struct __sk_buff *skb)
{
	__u8 own[ETH_ALEN];
	skb->mark = 0;
	return bpf_skb_load_bytes(skb, ETH_ALEN, own, sizeof(own)) || bpf_skb_store_bytes(skb, 0, own, sizeof(own), 0) ? DROP : PASS;
}
