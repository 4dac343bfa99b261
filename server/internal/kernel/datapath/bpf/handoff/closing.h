// A socket whose client closed first ends on the acknowledgement of its FIN, and leaves no TIME_WAIT.
// Any segment that comes after that one would draw a reset. A client sends one if the FIN overtook
// another segment, or was repeated while a handoff held the first acknowledgement.
// When the bucket moves, the agent passes these notes on: see core/handoff/ledger_lingering.go.
#pragma once

#include "../liveness/lease.h"

// Held segments arrive together, so this has only to outlast a slow path.
#define LINGERING (5000 * MILLISECOND) // datapath.lingering

struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 14);
	__type(key, struct flow);
	__type(value, __u64); // since boot
} last_acks SEC(".maps");

// note_last_ack takes a segment for a socket that is in LAST_ACK.
INLINE void note_last_ack(const struct flow *flow)
{
	__u64 now = bpf_ktime_get_boot_ns();
	bpf_map_update_elem(&last_acks, flow, &now, BPF_ANY);
}

INLINE bool has_just_closed(const struct flow *flow)
{
	__u64 *noted = bpf_map_lookup_elem(&last_acks, flow);
	return noted && bpf_ktime_get_boot_ns() < *noted + LINGERING;
}
