// What the steps of gate_ingress share.
#pragma once

#include "../packet/seal.h"
#include "counters.h"
#include "route.h"

// Every forward and every hold is a hop, so no packet circles for ever.
#define MAX_HOPS 32

// An arrival is a tunnelled packet on its way through the gate.
struct arrival {
	struct tunnel tunnel;
	__be16 type;
	struct flow flow;
	struct tcp_header tcp;
	struct decision by;
};

INLINE int send_on(struct __sk_buff *skb, struct arrival *a, __u32 peer, __u32 epoch, __u16 mark, enum counter counter)
{
	if (a->tunnel.hops++ >= MAX_HOPS)
		return counted(DROP_HOP_LIMIT, DROP);
	if (!address_to(skb, &a->tunnel, peer, epoch, mark, a->by.hash, NEXT_NONE))
		return counted(DROP_REWRITE_FAILED, DROP);
	return counted(counter, send_out(a->tunnel.ip.daddr));
}
