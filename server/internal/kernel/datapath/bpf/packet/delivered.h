// How a later program on the link knows that a gate has delivered a packet.
#pragma once

#include "../common.h"

#define DELIVERED_INDEX 7401

// The golden ratio spreads buckets evenly.
#define GOLDEN 0x9e3779b9u

INLINE void mark_delivered(struct __sk_buff *skb, __u32 bucket)
{
	// Listeners are chosen by this, so that a bucket is in one worker.
	bpf_set_hash(skb, (bucket + 1) * GOLDEN);
	skb->tc_index = DELIVERED_INDEX;
}

INLINE bool was_delivered(struct __sk_buff *skb) { return skb->tc_index == DELIVERED_INDEX; }
