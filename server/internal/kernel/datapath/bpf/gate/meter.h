// What each bucket carries, so that agents can balance them. A packet touches one cache line.
#pragma once

#include "../gate_maps.h"
#include "../packet/parse.h"
#include "counters.h"

#define TRAFFIC_BITS 17
#define TRAFFIC_ROW 8

// Since the agent last emptied it. A word has 34 bits of bytes, 22 of packets, and 8 that tell
// its bucket from the others of its row. Only those with traffic have one, which are few of the fleet's.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, 1 << TRAFFIC_BITS); // the loader cuts it down to the number of buckets
	__type(key, __u32);
	__type(value, __u64);
} traffic SEC(".maps");

// meter charges a bucket for a frame that reaches a socket, or leaves one.
// It is not inlined, so that the verifier goes through it only once.
__noinline int meter(__u32 bucket, __u32 length)
{
	__u8 tag = (bucket >> TRAFFIC_BITS) * TRAFFIC_ROW + bucket % TRAFFIC_ROW;
	__u32 index = bucket % (1 << TRAFFIC_BITS);
#pragma nounroll
	for (int tries = 0; tries < 2 * TRAFFIC_ROW; tries++) {
		__u64 *word = bpf_map_lookup_elem(&traffic, &index);
		if (!word)
			break;
		__u64 was = READ_ONCE(*word);
		if (was && (__u8)was != tag)
			index = index / TRAFFIC_ROW * TRAFFIC_ROW + (index + 1) % TRAFFIC_ROW;
		else if (__sync_val_compare_and_swap(word, was, (was | tag) + ((__u64)length << 30 | 1 << 8)) == was)
			return 0;
	}
	return counted(UNMETERED, 0);
}
