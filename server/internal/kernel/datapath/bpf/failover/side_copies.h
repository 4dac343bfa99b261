// A quiet bucket's route names one holder (successor.h). If others do not answer either, each gets a side copy.
// That has used up its hops, so it goes no further, and it reaches only a connected socket, or a listener that awaits latecomers.
#pragma once

#include "successor.h"

// steering.MaxCopies
#define MAX_COPIES 16

struct holders {
	__u32 epoch;
	__u32 addr[MAX_COPIES]; // in host order, up to a zero
};

// By bucket.
TRIE(__u32, struct holders, 1 << 20) holders SEC(".maps");

INLINE bool is_side_mark(__u32 mark) { return (mark & ~(MAX_COPIES - 1)) == MARK_SIDE_COPY; }

// holder_at returns zero if there is none in that place.
INLINE __u32 holder_at(__u32 bucket, route_t route, __u32 place)
{
	struct holders *h = trie_find(&holders, bucket);
	if (!h || !has_holder(route) || h->epoch != route_epoch(route) || place >= MAX_COPIES)
		return 0;
	asm volatile("" : "+r"(place)); // or the compiler drops a mask that Linux 6.1's verifier needs
	return h->addr[place & (MAX_COPIES - 1)];
}

#define MANY_HOLDERS 0xffffffff

// other_holder returns the one besides the route's, zero if there is none, or MANY_HOLDERS. It is global, to spare the verifier.
__noinline __u32 other_holder(__u32 bucket, route_t route)
{
	struct holders *h = trie_find(&holders, bucket);
	if (!h || !has_holder(route) || h->epoch != route_epoch(route) || !h->addr[0])
		return 0;
	if (!h->addr[1] || h->addr[2])
		return MANY_HOLDERS;
	if (h->addr[0] == route_peer(route))
		return h->addr[1];
	return h->addr[1] == route_peer(route) ? h->addr[0] : MANY_HOLDERS;
}

INLINE void plan_side_copy(struct __sk_buff *skb, __u32 bucket, route_t route, __u32 place)
{
	if (holder_at(bucket, route, place))
		spin_off(skb, MARK_SIDE_COPY | place);
}
