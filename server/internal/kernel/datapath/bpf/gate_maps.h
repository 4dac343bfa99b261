// The gate's state. Changing its shape means a new version.Maps.
#pragma once

#include "packet/flow.h"

// steering.Slots
#define SLOTS 4096

// steering.Phase
enum phase { FREE, HOLDING, FROZEN, COMMITTED, ABORTED, DORMANT, ACTIVE };

struct record {
	__u64 id;
	__u64 incarnation; // the peer's
	__u32 phase;
	__u32 peer; // in host order
	// Set while the agent replays this slot, so that fresh packets queue up
	// behind the held ones instead of overtaking them.
	__u32 replaying;
	__u32 fencing_since; // in milliseconds, set by the first segment that is fenced
};

struct handshake {
	struct flow flow;
	__u64 time; // on CLOCK_MONOTONIC; the low bit says that it was a cookie
};

// Routes that override a bucket's for one flow.
TRIE(struct flow, route_t, 1 << 19) flows SEC(".maps");

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, SLOTS);
	__type(key, __u32);
	__type(value, struct record);
} records SEC(".maps");

// The fronts and gates that may tunnel to this one.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 13);
	__type(key, __be32);
	__type(value, __u32); // struct clocks
} members SEC(".maps");

struct {
	__uint(type, BPF_MAP_TYPE_RINGBUF);
	__uint(max_entries, 2 << 20);
} handshakes SEC(".maps");

// One word: set when a handshake did not fit, and cleared by the agent.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u64);
} overflow SEC(".maps");
