// The maps of unclosed.h. The gate shares them with binds.c.
#pragma once

#include "../trie.h"

// By the socket's cookie: its port.
TRIE(__u64, __be16, 1 << 18) unclosed SEC(".maps");

// A socket goes on sending after it is closed, and must not be noted then.
enum stage { UNSEEN, NOTED, CLOSED };

struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, __u32); // enum stage
} stages SEC(".maps");
