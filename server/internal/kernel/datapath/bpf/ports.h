// Whose each port and each listener is. The gate shares these maps with binds.c.
#pragma once

#include <linux/bpf.h>

#include <bpf/bpf_helpers.h>

// The ports on which a connection may begin. The value is the owner's user ID.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 16);
	__type(key, __be16);
	__type(value, __u32);
} ports SEC(".maps");

struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, __u32);
} listener_users SEC(".maps");
