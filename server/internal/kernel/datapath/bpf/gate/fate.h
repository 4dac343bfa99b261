// Whether a segment may leave, and what its socket is told if not.
#pragma once

#include "../failover/resets.h"
#include "../failover/waiters.h"
#include "../handoff/closing.h"
#include "../handoff/ended.h"
#include "../handshake/detour.h"
#include "../handshake/latecomers.h"
#include "../host/listeners.h"
#include "../timers/stand_in.h"
#include "counters.h"
#include "route.h"

// An outgoing segment, on its way through the gate.
struct outgoing {
	struct flow flow;
	struct tcp_header tcp;
	bool has_data;
	struct decision by;
};

// Fates that have no counter of their own.
#define UNDECIDED -1 // its route is being rewritten
#define OVERDUE -2   // fenced, by a handoff that has stalled

// OVERDUE_MS is well short of the 7.5 s after which TCP gives up on being refused.
#define OVERDUE_MS 1000

INLINE bool is_overdue(struct record *record)
{
	__u32 now = bpf_ktime_get_boot_ns() / 1000000 | 1, since = READ_ONCE(record->fencing_since);
	if (!since)
		record->fencing_since = now;
	return since && (__s32)(now - since) > OVERDUE_MS;
}

// outcome returns a segment's fate, which is most often the counter that names it.
INLINE int outcome(struct decision by, __u8 flags)
{
	if (route_kind(by.route) != IN_HANDOFF)
		return route_kind(by.route) == LOCAL ? SENT : FENCED;

	struct record *record = record_of(by.route);
	if (!record)
		return FENCED;
	switch (READ_ONCE(record->phase)) {
	case FREE:
		return UNDECIDED;
	case HOLDING:
		return is_syn_ack(flags) ? FENCED_SYN_ACK : SENT;
	case ABORTED:
	case ACTIVE:
		return SENT;
	default:
		return is_overdue(record) ? OVERDUE : FENCED;
	}
}

// vanish drops a packet and tells its sender that it left. TCP rides out minutes
// of loss, but gives up after a few seconds of being told that it cannot send.
INLINE int vanish(void) { return bpf_redirect(0, 0); }

// stall is for a fence that may last. No timer of TCP's may end the connection over it.
INLINE int stall(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *tcp, bool has_data)
{
	return may_be_keepalive(skb, flow, tcp, has_data) || has_data_in_flight(skb) ? DROP : vanish();
}

// check_lease is for a segment that its route lets out. It returns its fate.
INLINE enum counter check_lease(struct __sk_buff *skb, __u64 hash, __u8 flags, __be32 seq)
{
	struct lease *l = own_lease();
	__u64 now = bpf_ktime_get_boot_ns();
	if (!l)
		return FENCED_NO_LEASE;
	tend_lease(skb, l, now);
	// Two gateways may answer one SYN, and the stamp that the SYN set off has yet to be echoed.
	if (is_syn_ack(flags))
		return is_stray_repeat(skb, hash, seq, l, now) ? FENCED_SYN_ACK : SENT;
	if (now >= READ_ONCE(l->until))
		return FENCED_NO_LEASE;
	if (!(flags & TCP_RST) || is_from_connection(skb))
		return SENT;
	// One that refuses a SYN ends no connection. Any other waits for a proof that follows it: see resets.h.
	bool is_proven = flags != TCP_RST || skb->mark == MARK_PROVEN || is_proven_since(l, now) || has_no_room_for_strays(l);
	return is_proven && knows_every_tuple(bucket_route(hash)) && may_reset(l, now) ? SENT : FENCED_UNPROVEN_RESET;
}

// is_untimely_reset is true of one whose client is owed silence, or another try.
INLINE bool is_untimely_reset(struct __sk_buff *skb, struct outgoing *o)
{
	if (o->tcp.flags == TCP_RST)
		return has_just_closed(&o->flow) || (!is_from_connection(skb) && may_have_ended(&o->flow));
	bool refuses_syn = o->tcp.flags == (TCP_RST | TCP_ACK) && !o->tcp.seq && !is_from_connection(skb);
	return refuses_syn && awaits_worker(&o->flow);
}

// fate_of asks the route, and then the lease.
INLINE int fate_of(struct __sk_buff *skb, struct outgoing *o)
{
	__u8 flags = o->tcp.flags;
	int fate = outcome(o->by, flags);
	if (fate == UNDECIDED)
		fate = outcome(decide(&o->flow), flags);
	if (fate == UNDECIDED || fate == FENCED)
		return is_syn_ack(flags) && awaits_latecomers(o->by.bucket) ? FENCED_SYN_ACK : FENCED;
	if (fate != SENT)
		return fate;
	if (is_syn_ack(flags) && trie_find(&undecided, o->flow))
		return FENCED_SYN_ACK;
	if (is_untimely_reset(skb, o))
		return FENCED_RESET;

	fate = check_lease(skb, o->by.hash, flags, o->tcp.seq);
	if (fate == FENCED_SYN_ACK && may_detour(o->by.hash))
		spin_off(skb, MARK_DETOUR);
	return fate == SENT && flags == TCP_RST && awaits_its_turn(&o->flow) ? FENCED_RESET : fate;
}

// spare_from_timers takes a segment that is kept in.
INLINE void spare_from_timers(struct __sk_buff *skb, struct outgoing *o, int fate)
{
	bool may_be_probe = o->tcp.flags == TCP_ACK && !o->has_data;
	bool is_frozen = fate == OVERDUE || (fate == FENCED && route_kind(o->by.route) == IN_HANDOFF);
	bool is_unleased = fate == FENCED_NO_LEASE && !(o->tcp.flags & TCP_RST) && note_wait(skb);

	// The window may have opened before data was sent. Only a thaw would soon put that right.
	if (may_be_probe ? is_frozen || is_unleased : o->has_data && fate == OVERDUE)
		answer_window_probe(skb, o->tcp.seq, o->has_data);
}

// keep_in takes any fate but SENT.
INLINE int keep_in(struct __sk_buff *skb, struct outgoing *o, int fate)
{
	bool may_be_probe = o->tcp.flags == TCP_ACK && !o->has_data;

	spare_from_timers(skb, o, fate);
	switch (fate) {
	case FENCED: // anything but a window probe should stay unsent, to go out the moment the fence is lifted
		return counted(FENCED, may_be_probe ? vanish() : DROP);
	case FENCED_SYN_ACK: // if it is a repeat, its client may be connected, and a refusal would end the half-open socket
		return counted(fate, vanish());
	case FENCED_NO_LEASE:
		if (may_be_probe && is_window_probe(skb, &o->flow, &o->tcp))
			keep_probe(skb, &o->flow);
		// fall through
	case OVERDUE:
		return counted(fate == OVERDUE ? FENCED : fate, stall(skb, &o->flow, &o->tcp, o->has_data));
	case FENCED_UNPROVEN_RESET:
		note_refusal(o->by.hash, o->tcp.seq);
		if (o->tcp.flags == TCP_RST)
			keep_reset(skb, &o->flow, &o->tcp, bucket_route(o->by.hash));
		// fall through
	default:
		return counted(fate, DROP);
	}
}
