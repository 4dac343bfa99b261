// Finding a packet's route: its flow's own if it has one, or else its bucket's.
#pragma once

#include "../gate_maps.h"

// A decision is a route, and how it was reached.
struct decision {
	route_t route;
	__u64 hash;
	__u32 bucket;
	__u32 sealed_until; // steering.SealTime
	bool by_flow;
};

INLINE bool is_sealed(const struct decision *by) { return by->sealed_until && bpf_ktime_get_ns() >> 28 < by->sealed_until; }

INLINE struct decision decide(const struct flow *flow)
{
	struct decision by = {.hash = flow_hash(flow)};
	by.bucket = by.hash & settings.bucket_mask;
	route_t *own = trie_find(&flows, *flow);
	by.by_flow = own;
	by.route = own ? *own : bucket_route(by.bucket);
	if (route_kind(by.route) == SEALED) {
		by.sealed_until = route_sealed_until(by.route);
		by.route = (route_t)LOCAL << 61;
	}
	return by;
}

INLINE struct record *record_of(route_t route)
{
	__u32 slot = route_slot(route);
	return bpf_map_lookup_elem(&records, &slot);
}
