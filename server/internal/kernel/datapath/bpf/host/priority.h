// A gateway is often drained because its link is full. Relay's own traffic must
// not wait behind the clients' that it is trying to take away.
#pragma once

#include <linux/pkt_sched.h>

#include "../packet/parse.h"
#include "../handoff/probes.h"

// The daemons, the tunnel and health checks; and the stores, on etcd's usual ports.
INLINE bool is_relay_port(__be16 port)
{
	__u16 p = bpf_ntohs(port);
	return (p >= 7400 && p <= 7405) || (p >= 2379 && p <= 2381);
}

// prioritise puts a packet of Relay's first, in any qdisc that has priorities.
INLINE void prioritise(struct __sk_buff *skb)
{
	struct network n = {};
	__be16 port[2] = {};

	if (read_network(skb, ETH_HLEN, skb->protocol, &n) && !n.flaw && (n.protocol == IPPROTO_TCP || n.protocol == IPPROTO_UDP) &&
	    !bpf_skb_load_bytes(skb, n.payload, port, sizeof(port)) && (is_relay_port(port[0]) || is_relay_port(port[1])))
		skb->priority = TC_PRIO_CONTROL;
}

// Under SYN cookies the kernel keeps nothing of a handshake.
INLINE bool is_cookie(struct __sk_buff *skb)
{
	struct bpf_sock *sk = skb->sk;
	return !sk || sk->state == BPF_TCP_LISTEN;
}

// prioritise_syn_ack keeps a handoff's messages from overtaking a SYN-ACK, which no socket is charged for,
// so no handoff can wait for it. Cookies are left out, or a flood of SYNs would starve everybody.
INLINE void prioritise_syn_ack(struct __sk_buff *skb)
{
	if (!is_cookie(skb))
		skb->priority = TC_PRIO_CONTROL;
}

// prioritise_uncharged does the same for a challenge or a keepalive that the gate has cloned, and for a TIME_WAIT's ACK.
INLINE void prioritise_uncharged(struct __sk_buff *skb) { skb->priority = TC_PRIO_CONTROL; }

// Priorities must not starve a client to death. With nothing in flight, TCP offers a segment that the queue
// has refused every half second, and ends the connection after 7.5 s. So such a second try goes first too.
// Even that line can be full, so TCP is told that it left, and takes a refusal for an ordinary loss.

#define FIRST_TRIES (1 << 16)

// By a hash of the flow: the sequence number of its last segment that had none in flight before it.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, FIRST_TRIES);
	__type(key, __u32);
	__type(value, __be32);
} first_tries SEC(".maps");

INLINE bool repeats_in_shared_place(const struct flow *flow, const struct tcp_header *out)
{
	// Both ends count, since all legs to one backend have the same client.
	__u32 near = bpf_ntohl(flow->service.word[3]) * 0x9e3779b1 + flow->service_port;
	__u32 index = ((flow->client.word[3] * 0x9e3779b1 + flow->client_port) * 0x9e3779b1 + near * 0x85ebca6b) >> 16;
	__be32 *last = bpf_map_lookup_elem(&first_tries, &index);
	if (!last)
		return false;
	bool repeated = *last == out->seq;
	*last = out->seq;
	return repeated;
}

// Two that starve together may share a place. So one that has ever had to try again also has its own.
struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, __be32);
} own_tries SEC(".maps");

INLINE bool repeats_in_own_place(struct __sk_buff *skb, const struct tcp_header *out)
{
	struct bpf_sock *sk = skb->sk;
	if (!sk || !(sk = bpf_sk_fullsock(sk)))
		return false;
	struct bpf_tcp_sock *tp = bpf_tcp_sock(sk);
	if (!tp || (!(out->flags & TCP_FIN) && (__s32)(tp->data_segs_out - skb->gso_segs - tp->delivered) <= 0)) // a bare FIN is not counted
		return false;
	__be32 *last = bpf_sk_storage_get(&own_tries, sk, 0, BPF_SK_STORAGE_GET_F_CREATE);
	if (!last)
		return false;
	bool repeated = *last == out->seq;
	*last = out->seq;
	return repeated;
}

INLINE bool is_second_try(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *out)
{
	return repeats_in_shared_place(flow, out) || repeats_in_own_place(skb, out);
}

// is_starving is for a segment that is about to be sent. A window probe is given up as quickly.
INLINE bool is_starving(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *out, bool has_data)
{
	return has_data || out->flags & TCP_FIN ? !has_data_in_flight(skb) && is_second_try(skb, flow, out) : out->flags == TCP_ACK && is_window_probe(skb, flow, out);
}

// send_unreported sends a segment, and keeps from TCP whether the queue took it.
INLINE int send_unreported(struct __sk_buff *skb)
{
	skb->mark = MARK_CLEARED;
	return bpf_redirect(settings.link, 0);
}

INLINE int spare_from_starving(struct __sk_buff *skb)
{
	skb->priority = TC_PRIO_CONTROL;
	return send_unreported(skb);
}

// Linux forgets a half-open connection as soon as the queue refuses a repeat of its SYN-ACK. If the
// first is still in that queue, its client is then reset. So TCP is never told how a SYN-ACK fared.
INLINE int send_syn_ack(struct __sk_buff *skb)
{
	struct bpf_sock *sk = skb->sk;
	return sk && sk->state == BPF_TCP_NEW_SYN_RECV ? send_unreported(skb) : PASS;
}
