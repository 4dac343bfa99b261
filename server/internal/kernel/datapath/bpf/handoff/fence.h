// What the fence needs beyond routes.
#pragma once

#include "../common.h"

// The cookies of sockets that an agent has begun to destroy, and when: see destroyed.go. A worker can put
// that off for as long as it holds the socket's lock, and by then the tuple may be another socket's.
TRIE(__u64, __u64, 1 << 17) destroyed SEC(".maps");

INLINE bool is_from_destroyed(struct __sk_buff *skb)
{
	__u64 cookie = bpf_get_socket_cookie(skb);
	return cookie && trie_find(&destroyed, cookie);
}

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
