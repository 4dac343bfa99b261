// A paced socket stamps even a bare ACK with the time at which its next data may leave, which
// can be seconds ahead of its clock. The kernel tells nobody but the packet. So the gate keeps
// that time, and a socket that moves carries on from it.
#pragma once

#include "../packet/flow.h"

#define DEPARTURES (1 << 18)

// A clock of microseconds that leapt much further would seem to have stepped back.
#define LONGEST_LEAD (1000 * 1000000000ULL)

// By a hash of the flow, on CLOCK_MONOTONIC. Flows that share a word get the latest of their
// times. That can only make a clock gain, where a map that forgets would let it step back.
// A gain lengthens the next round trip, so each flow has two words, and the earlier counts.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, DEPARTURES);
	__type(key, __u32);
	__type(value, __u64);
} departures SEC(".maps");

INLINE void put_off(__u32 index, __u64 due)
{
	__u64 *latest = bpf_map_lookup_elem(&departures, &index);
	if (!latest)
		return;
	for (int tries = 0; tries < 4; tries++) {
		__u64 was = READ_ONCE(*latest);
		if (was >= due || __sync_val_compare_and_swap(latest, was, due) == was)
			return;
	}
}

// note_departure comes before the route is read, so an agent that has put up a fence finds every time that got out.
INLINE void note_departure(struct __sk_buff *skb, const struct flow *flow)
{
	__u64 due = skb->tstamp, now = bpf_ktime_get_ns();
	if (due <= now)
		return;
	if (due > now + LONGEST_LEAD)
		due = now + LONGEST_LEAD;
	__u64 hash = flow_hash(flow);
	put_off(hash >> 28 & (DEPARTURES - 1), due);
	put_off(hash >> 46 & (DEPARTURES - 1), due);
}
