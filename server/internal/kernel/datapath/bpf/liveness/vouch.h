// A front vouches for a gateway, and so keeps its lease alive, until it has been
// told that the gateway is dying. It also notes which gates it has heard from.
#pragma once

#include "signal.h"

// The incarnation at each address that is dying or dead. Zero stands for any.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 13);
	__type(key, __be32);
	__type(value, __u64);
} refused SEC(".maps");

// Incarnations that were removed before the store was lost. One address may have had several,
// and nothing says which was the last. They are random, so they need no address.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 13);
	__type(key, __u64);
	__type(value, __u8);
} gone SEC(".maps");

// One word. A front that is drained has no say in a death, so it must vouch for nobody.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u32);
} abstaining SEC(".maps");

struct answer {
	__u64 incarnation;
	__u64 stranger;
};

// Each gate's last answer to a heartbeat, since the daemon emptied this.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 13);
	__type(key, __be32);
	__type(value, struct answer);
} answers SEC(".maps");

struct heard {
	__u64 incarnation;
	__u64 time; // since boot
};

// When each gate last answered, for another front to ask: see failover/ward.h.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 13);
	__type(key, __be32);
	__type(value, struct heard);
} last_heard SEC(".maps");

// vouches takes zero for an incarnation that is not known.
INLINE bool vouches(__be32 gateway, __u64 incarnation)
{
	if (incarnation && bpf_map_lookup_elem(&gone, &incarnation))
		return false;
	__u32 only = 0, *abstains = bpf_map_lookup_elem(&abstaining, &only);
	__u64 *dying = bpf_map_lookup_elem(&refused, &gateway);
	return abstains && !*abstains && (!dying || (*dying && incarnation && *dying != incarnation));
}

// is_dying reports whether the front knows that of this very incarnation.
INLINE bool is_dying(__be32 gateway, __u64 incarnation)
{
	__u64 *dying = bpf_map_lookup_elem(&refused, &gateway);
	return (dying && *dying == incarnation) || bpf_map_lookup_elem(&gone, &incarnation);
}

INLINE void note_answer(const struct signal *s)
{
	struct answer a = {s->incarnation, s->kind == STRANGER};
	__be32 gateway = s->ip.saddr;
	bpf_map_update_elem(&answers, &gateway, &a, BPF_ANY);
	struct heard now = {s->incarnation, bpf_ktime_get_boot_ns()}, *last = bpf_map_lookup_elem(&last_heard, &gateway);
	if (last)
		*last = now;
	else
		bpf_map_update_elem(&last_heard, &gateway, &now, BPF_NOEXIST);
}
