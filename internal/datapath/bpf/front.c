// The front tunnels each packet for a VIP to the owner of its bucket.

#include <linux/if_packet.h>

#include "tunnel.h"

enum counter {
	STEERED_TO_OWNER,
	PASSED,
	DROP_FRAGMENT,
	DROP_MALFORMED,
	DROP_NO_OWNER,
	DROP_OVER_MTU,
	DROP_REWRITE_FAILED,
};

const enum counter *counter_names; // keeps the enum in the object's type information

// An offloaded batch is cut to size later.
INLINE bool fits_link(struct __sk_buff *skb)
{
	return skb->gso_size || skb->len - ETH_HLEN + sizeof(struct tunnel) <= settings.mtu;
}

INLINE int steer(struct __sk_buff *skb, const struct flow *flow)
{
	__u64 hash = flow_hash(flow);
	route_t route = bucket_route(hash);
	struct tunnel t;

	if (route_kind(route) != FORWARD)
		return counted(DROP_NO_OWNER, DROP);
	if (!fits_link(skb))
		return counted(DROP_OVER_MTU, DROP);
	if (!encapsulate(skb, &t, hash) || !address_to(skb, &t, route_peer(route), route_epoch(route)))
		return counted(DROP_REWRITE_FAILED, DROP);
	return counted(STEERED_TO_OWNER, bpf_redirect(settings.link, 0));
}

SEC("tc")
int front_ingress(struct __sk_buff *skb)
{
	struct flow flow = {};

	// A switch may flood another front's frame. Steering it too would duplicate it.
	if (skb->pkt_type != PACKET_HOST)
		return counted(PASSED, PASS);

	switch (parse_inbound(skb, ETH_HLEN, skb->protocol, &flow)) {
	case STEERED:
		return steer(skb, &flow);
	case FRAGMENT:
		return counted(DROP_FRAGMENT, DROP);
	case MALFORMED:
		return counted(DROP_MALFORMED, DROP);
	default:
		return counted(PASSED, PASS);
	}
}
