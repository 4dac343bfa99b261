// A gateway whose answers to the fleet are filtered is unheard, and may yet serve its
// clients. Its successor can tell: in the copies, their acknowledgements move on.
// Anybody can forge that, so it counts only for a gateway that can have no witness (witness.h).
#pragma once

#include "../packet/parse.h"
#include "signs.h"

// The successor's own connections have a copy made of their first acknowledgement, and perhaps their last.
#define ENOUGH_ADVANCES 3

struct progress {
	__u32 epoch; // of the route, so that an earlier absence does not count
	__u32 ack;
	__u32 advances;
};

// A sample of the flows that are being copied.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 14);
	__type(key, struct flow);
	__type(value, struct progress);
} copied_flows SEC(".maps");

// note_progress reports whether the segment acknowledges just what an earlier one did.
INLINE bool note_progress(const struct flow *flow, const struct tcp_header *in, route_t route)
{
	struct progress now = {route_epoch(route), bpf_ntohl(in->ack), 0};

	if ((in->flags & (TCP_ACK | TCP_RST)) != TCP_ACK)
		return false;
	struct progress *last = bpf_map_lookup_elem(&copied_flows, flow);
	if (!last || last->epoch != now.epoch) {
		bpf_map_update_elem(&copied_flows, flow, &now, BPF_ANY);
	} else if (now.ack == last->ack) {
		return true;
	} else if ((__s32)(now.ack - last->ack) > 0) {
		last->ack = now.ack;
		if (++last->advances >= ENOUGH_ADVANCES)
			note_sign(route, PROGRESS);
	}
	return false;
}
