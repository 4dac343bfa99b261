// What the fence needs beyond routes.
#pragma once

#include "common.h"

// The cookies of sockets that an agent has begun to destroy: see destroyed.go. A worker can put
// that off for as long as it holds the socket's lock, and by then the tuple may be another socket's.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 16);
	__type(key, __u64);
	__type(value, __u8);
} destroyed SEC(".maps");

INLINE bool is_from_destroyed(struct __sk_buff *skb)
{
	__u64 cookie = bpf_get_socket_cookie(skb);
	return cookie && bpf_map_lookup_elem(&destroyed, &cookie);
}

#define MARK_TRIAL 0x524c5910

// One word: how many of the agent's trial packets have reached the fence. See trial.go.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u64);
} trials SEC(".maps");

INLINE int take_trial(void)
{
	__u32 only = 0;
	__u64 *seen = bpf_map_lookup_elem(&trials, &only);
	if (seen)
		__sync_fetch_and_add(seen, 1);
	return DROP;
}
