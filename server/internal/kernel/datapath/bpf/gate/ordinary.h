// Nearly every segment is data or an acknowledgement, of an open connection in a bucket that is simply here. It meets none of the
// cases of gate.c, but to step round them all takes it through a lot of cold code. So it has a short way of its own.
//
// Each function here leaves to gate.c, untouched, any segment that a step there would act on. A new step may need a line here.
#pragma once

#include "../handoff/ended.h"
#include "../handoff/fence.h"
#include "../handshake/steps.h"
#include "../host/unclosed.h"
#include "../liveness/steps.h"
#include "../packet/plain.h"
#include "../routers/health.h"

INLINE bool is_simply_here(struct decision by) { return !by.by_flow && route_kind(by.route) == LOCAL && !has_holder(by.route); }

STEP take_ordinary(struct __sk_buff *skb)
{
	struct {
		struct tunnel t;
		union plain inner;
	} h;
	struct segment s;

	if (skb->protocol != ETH_IPV4 || !load_plain(skb, &h, sizeof(h.t)) || !is_to_tunnel_port(&h.t) ||
	    h.t.question & bpf_htons(ASKS | ASKS_TALLY) || !parse_plain(&h.inner, true, &s) || !s.tcp.window)
		return NOT_TAKEN;
	struct clocks *sender = bpf_map_lookup_elem(&members, &h.t.ip.saddr);
	struct decision by = decide(&s.flow);
	if (!sender || !is_simply_here(by) || !unseal(&h.t, by.hash) || h.t.slot & bpf_htons(SLOT_HELD | SLOT_COPY) ||
	    bpf_ntohl(h.t.epoch) > route_epoch(by.route) || socket_state(skb, &s.flow, s.type) != BPF_TCP_ESTABLISHED)
		return NOT_TAKEN;

	hear_tunnel(skb, &h.t, sender);
	if (!decapsulate(skb, s.type))
		return counted(DROP_REWRITE_FAILED, DROP);
	mark_delivered(skb, by.bucket);
	meter(by.bucket, segment_end(skb, &s));
	return counted(DELIVERED, PASS);
}

INLINE bool may_have_shut_window(struct __sk_buff *skb)
{
	struct bpf_sock *sk = skb->sk;
	return !sk || !(sk = bpf_sk_fullsock(sk)) || bpf_sk_storage_get(&shut_windows, sk, 0, 0);
}

STEP send_ordinary(struct __sk_buff *skb)
{
	union plain h;
	struct segment s;
	struct bpf_sock *sk = skb->sk;
	struct lease *l = own_lease();

	if (!l || !sk || has_sent_fin_first(sk->state) || skb->mark >> 16 == MARKS_HIGH_HALF || !load_plain(skb, &h, 0) || !parse_plain(&h, false, &s) ||
	    s.type != skb->protocol || is_health_flow(skb, &s.flow))
		return NOT_TAKEN;
	__u32 end = segment_end(skb, &s);
	bool has_data = end > ETH_HLEN + network_length(s.type == ETH_IPV4) + (s.tcp.offset >> 4) * 4;
	__u64 now = bpf_ktime_get_boot_ns();
	if (runs_low(l, now) || skb->tstamp > bpf_ktime_get_ns() || needs_witness() || is_from_destroyed(skb) ||
	    (!has_data && (now > READ_ONCE(l->reached_until) || !is_from_connection(skb) || may_have_shut_window(skb))))
		return NOT_TAKEN;
	note_unclosed(skb, s.flow.service_port);
	struct decision by = decide(&s.flow);
	if (!is_simply_here(by))
		return NOT_TAKEN;

	bool starving = has_data && is_starving(skb, &s.flow, &s.tcp, true);
	meter(by.bucket, end);
	return counted(SENT, starving ? spare_from_starving(skb) : PASS);
}
