// A front with no daemon takes claims from another front. They steer, so the fleet's key must not sign them:
// that lasts until an operator changes it. Each front has a key of its own, which its daemon replaces.
#pragma once

#include "../liveness/signal.h"

#define CLAIM_KEYS 2

// The key that the store is known to have, and the one that is to follow it. Zero is none.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, CLAIM_KEYS);
	__type(key, __u32);
	__type(value, __u64[2]);
} claim_keys SEC(".maps");

INLINE bool is_signed_by(const struct signal *s, __u32 which)
{
	__u64 *key = bpf_map_lookup_elem(&claim_keys, &which);
	if (!key)
		return false;
	__u64 k0 = READ_ONCE(key[0]), k1 = READ_ONCE(key[1]);
	return k0 && k1 && s->tag == keyed_tag(s, k0, k1);
}

INLINE bool has_own_key(const struct signal *s) { return is_signed_by(s, 0) || is_signed_by(s, 1); }

// take_claim lets the highest epoch win, as when the daemon merges claims. So one that is late or replayed changes nothing.
INLINE bool take_claim(const struct signal *s)
{
	__u32 bucket = s->claim.bucket;
	route_t *route = bpf_map_lookup_elem(&buckets, &bucket), claimed = s->claim.route;
	if (!route || route_kind(claimed) != FORWARD || !has_own_key(s))
		return false;
	route_t was = READ_ONCE(*route);
	if (route_epoch(claimed) > route_epoch(was))
		__sync_val_compare_and_swap(route, was, claimed); // a daemon may just have stored a higher one
	return true;
}
