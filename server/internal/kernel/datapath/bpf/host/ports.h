// Whose each port and each listener is. The gate shares these maps with binds.c.
#pragma once

#include "../trie.h"

#include <bpf/bpf_endian.h>

static __always_inline __u32 port_number(__be16 port) { return bpf_ntohs(port); }

// The ports on which a connection may begin. The value is the owner's user ID.
TRIE(__u32, __u32, 1 << 16) ports SEC(".maps");

struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, __u32);
} listener_users SEC(".maps");
