// Once a leg is established, the gate treats it like a client's connection. These are the steps before and after that.
#pragma once

#include "../gate/fate.h"
#include "../handshake/handshake.h"

INLINE bool is_legs_syn(const struct flow *flow, const struct tcp_header *tcp) { return tcp->flags & TCP_SYN && is_egress(&flow->service); }

// let_dial_out passes only the agent's SYNs, though any program can bind to an egress address. It makes them ask
// for segments that fit the tunnel, and for no ECN. To take that out of the answer would leave the backend using it.
INLINE int let_dial_out(struct __sk_buff *skb, const struct tcp_header *tcp)
{
	struct network n = {};
	if (skb->mark != MARK_DIAL)
		return counted(DROP_OTHER_USER, DROP);
	if (!clamp_mss(skb) || !read_network(skb, ETH_HLEN, skb->protocol, &n) || !decline_ecn(skb, n.payload, tcp))
		return counted(DROP_REWRITE_FAILED, DROP);
	return counted(SENT, PASS);
}

// let_search_out takes a segment that asks a backend whether a dead gateway left it a leg. Its numbers are
// made up, so it must never meet a live one.
INLINE int let_search_out(struct __sk_buff *skb, const struct outgoing *o)
{
	__u32 state = socket_state(skb, &o->flow, skb->protocol);
	bool unused = !o->by.by_flow && knows_every_tuple(o->by.route) && (state == BPF_TCP_CLOSE || state == BPF_TCP_LISTEN);
	return unused ? counted(SENT, PASS) : counted(FENCED, DROP);
}
