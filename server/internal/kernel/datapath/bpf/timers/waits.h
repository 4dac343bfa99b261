// The sockets that have had to wait for a lease. The gate shares this with binds.c.
#pragma once

#include "../trie.h"

// Times are since boot.
struct lease_wait {
	__u64 kept; // when the gate last kept a segment of its in
	__u64 freed; // when it first sent after that
	__u32 suspended; // its user timeout while timeouts.h has that suspended, or else zero
	__u32 was_watched; // another program had asked to hear of its segments
};

struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, struct lease_wait);
} lease_waits SEC(".maps");
