// The gate delivers, holds or forwards what the fronts send to a gateway, and
// fences what the gateway's sockets must not send.

#include "gate_maps.h"
#include "births.h"
#include "closing.h"
#include "cookies.h"
#include "delivered.h"
#include "detour.h"
#include "direct.h"
#include "fence.h"
#include "first_seqs.h"
#include "forgery.h"
#include "half_open.h"
#include "handshake.h"
#include "identity.h"
#include "health.h"
#include "held_syns.h"
#include "latecomers.h"
#include "lease.h"
#include "listeners.h"
#include "nudge.h"
#include "pacing.h"
#include "priority.h"
#include "probes.h"
#include "progress.h"
#include "resets.h"
#include "sack.h"
#include "side_copies.h"
#include "successor.h"
#include "tally.h"
#include "time_wait.h"
#include "witness.h"

// Every forward and every hold is a hop, so no packet circles for ever.
#define MAX_HOPS 32

enum counter {
	DELIVERED,
	FORWARDED,
	HELD,
	SENT,
	FENCED,
	FENCED_SYN_ACK,
	FENCED_RESET,
	FENCED_UNPARSED,
	HANDSHAKES_NOTED,
	HANDSHAKES_LOST,
	DROP_UNTUNNELLED,
	DROP_NOT_MEMBER,
	DROP_MALFORMED,
	DROP_NO_ROUTE,
	DROP_FUTURE_EPOCH,
	DROP_HOP_LIMIT,
	DROP_REWRITE_FAILED,
	FENCED_NO_LEASE,
	STAMPS_SENT,
	LEASE_RENEWED,
	PINGS_ANSWERED,
	DROP_BAD_SIGNAL,
	UNMETERED,
	FENCED_UNPROVEN_RESET,
	COPIED,
	DROP_COPY,
	HEARTBEATS_ANSWERED,
	DROP_CLOSED_PORT,
	DROP_FORGED,
	DROP_OTHER_USER,
	CHALLENGES_SENT,
	REPEATS_HEARD,
	DROP_OLD_SYN,
};

const enum counter *counter_names; // keeps the enum in the object's type information

// A decision is a route, and how it was reached.
struct decision {
	route_t route;
	__u64 hash;
	__u32 bucket;
	bool by_flow;
	bool quiet;
};

// flow_route looks twice, because the kernel reuses a replaced entry at once:
// the word read from it might already be another flow's route.
INLINE bool flow_route(const struct flow *flow, route_t *route)
{
	for (int tries = 0; tries < 3; tries++) {
		route_t *entry = bpf_map_lookup_elem(&flows, flow);
		if (!entry)
			return false;
		*route = READ_ONCE(*entry);
		route_t *again = bpf_map_lookup_elem(&flows, flow);
		if (again && READ_ONCE(*again) == *route)
			return true;
	}
	*route = 0;
	return true;
}

INLINE struct decision decide(const struct flow *flow)
{
	route_t route = 0;
	__u64 hash = flow_hash(flow);
	__u32 bucket = hash & settings.bucket_mask;
	if (flow_route(flow, &route) && route_kind(route) != QUIET)
		return (struct decision){.route = route, .hash = hash, .bucket = bucket, .by_flow = true};
	return (struct decision){.route = bucket_route(bucket), .hash = hash, .bucket = bucket, .quiet = route_kind(route) == QUIET};
}

// meter charges a bucket for a packet that reaches a socket, or leaves one.
INLINE void meter(struct __sk_buff *skb, __u32 bucket)
{
	struct usage *used = bpf_map_lookup_elem(&traffic, &bucket);
	if (used) {
		__sync_fetch_and_add(&used->bytes, skb->len);
		__sync_fetch_and_add(&used->packets, 1);
		return;
	}
	struct usage first = {skb->len, 1};
	if (bpf_map_update_elem(&traffic, &bucket, &first, BPF_NOEXIST))
		count(UNMETERED);
}

INLINE struct record *record_of(route_t route)
{
	__u32 slot = route_slot(route);
	return bpf_map_lookup_elem(&records, &slot);
}

// note_handshake ends in an atomic exchange either way, so the note is visible
// before the route is read. Thus an agent that begins a hold and then reads
// the notes finds every SYN-ACK that got out.
INLINE void note_handshake(const struct flow *flow, bool cookie)
{
	struct handshake note = {*flow, (bpf_ktime_get_ns() & ~1ULL) | cookie};
	__u32 only = 0;

	if (!bpf_ringbuf_output(&handshakes, &note, sizeof(note), BPF_RB_NO_WAKEUP)) {
		count(HANDSHAKES_NOTED);
		return;
	}
	__u64 *lost = bpf_map_lookup_elem(&overflow, &only);
	if (lost)
		__sync_lock_test_and_set(lost, 1);
	count(HANDSHAKES_LOST);
}

// Ingress

// take_mark clears the mark of a spun-off clone. It would still be there if the packet,
// or the answer that this host's own front makes of it, came back.
INLINE __u32 take_mark(struct __sk_buff *skb)
{
	__u32 mark = skb->mark;
	if (is_stamp(mark) || is_side_mark(mark) || mark == MARK_PROMPT || mark == MARK_PROBE || mark == MARK_COPY || mark == MARK_REFUSED || mark == MARK_WHOSE || mark == MARK_DETOUR ||
	    mark == MARK_FINISHED || is_nudge(mark) || mark == MARK_RESET)
		skb->mark = 0;
	return mark;
}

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
	if (!address_to(skb, &a->tunnel, peer, epoch, mark))
		return counted(DROP_REWRITE_FAILED, DROP);
	return counted(counter, send_out(a->tunnel.ip.daddr));
}

INLINE bool came_as_copy(const struct arrival *a) { return (bpf_ntohs(a->tunnel.slot) & ~SLOT_CLOCK) == SLOT_COPY; }

INLINE bool is_copy(const struct arrival *a) { return came_as_copy(a) && !a->by.by_flow; }

INLINE int forward(struct __sk_buff *skb, struct arrival *a, __u32 peer)
{
	if (is_copy(a))
		return send_on(skb, a, peer, bpf_ntohl(a->tunnel.epoch), SLOT_COPY, FORWARDED);
	return send_on(skb, a, peer, route_epoch(a->by.route), 0, FORWARDED);
}

INLINE int send_copy(struct __sk_buff *skb, struct arrival *a, bool refused)
{
	if (!has_holder(a->by.route))
		return DROP; // the route has changed since
	plan_side_copy(skb, a->by.bucket, a->by.route, 0);
	bool repeats = note_progress(&a->flow, &a->tcp, a->by.route);
	struct network n = {};
	__u32 seq = 0;
	__be16 tally = 0;
	if (read_duplicate(skb, a->type, &a->tcp, &seq))
		note_duplicate(&a->flow, a->by.hash, a->by.route, seq);
	else if (repeats && !seq && is_bare_ack(skb, a->type, &a->tcp, &n)) // any SACK block sets seq
		tally = note_repeat(&a->flow, a->by.route);
	a->tunnel.ip.id = tally ? tally : nonce_for(a->by.route);
	mark_if_refused(&a->tunnel, a->by.hash, &a->tcp, refused);
	return send_on(skb, a, route_peer(a->by.route), route_epoch(a->by.route), SLOT_COPY, COPIED);
}

INLINE int send_side_copy(struct __sk_buff *skb, struct arrival *a, __u32 place)
{
	__u32 holder = holder_at(a->by.bucket, a->by.route, place);
	plan_side_copy(skb, a->by.bucket, a->by.route, place + 1);
	if (!holder || holder == route_peer(a->by.route))
		return DROP;
	a->tunnel.hops = MAX_HOPS - 1;
	a->tunnel.ip.id = 0;
	return send_on(skb, a, holder, route_epoch(a->by.route), SLOT_COPY, COPIED);
}

INLINE bool is_side_copy(const struct arrival *a)
{
	return a->tunnel.hops == MAX_HOPS && (bpf_ntohs(a->tunnel.slot) & ~SLOT_CLOCK) == SLOT_COPY;
}

INLINE bool is_unrefused_copy(const struct arrival *a) { return came_as_copy(a) && a->tunnel.udp.source & NOT_REFUSED; }

// may_be_others_cookie reports whether the kernel must not look for a cookie in a segment.
// It does so even with a half-open socket, if the segment does not fit that.
INLINE bool may_be_others_cookie(const struct arrival *a, __u32 state)
{
	if (!settings.shares_kernel || !may_finish_handshake(&a->tcp, state))
		return false;
	if (state == BPF_TCP_LISTEN && is_unrefused_copy(a))
		return true; // the owner may have answered the same SYN
	return (state == BPF_TCP_LISTEN || came_as_copy(a) || has_holder(a->by.route)) && !is_due_answer(a->by.hash, &a->tcp);
}

INLINE int deliver(struct __sk_buff *skb, struct arrival *a)
{
	// The sender knows of a later owner, so this host has no right to answer, unless that owner asks it to.
	if (!a->by.by_flow && !is_copy(a) && bpf_ntohl(a->tunnel.epoch) > route_epoch(a->by.route))
		return counted(DROP_FUTURE_EPOCH, DROP);
	if (is_unwanted_syn(&a->tcp, a->by.route, a->by.by_flow, a->by.hash))
		return counted(DROP_CLOSED_PORT, DROP);
	__u32 state = socket_state(skb, &a->flow, a->type);
	bool others = may_be_others_cookie(a, state);
	bool refused = others && has_holder(a->by.route) && !a->by.quiet; // the kernel's answer would only be fenced
	if (has_holder(a->by.route) && !(a->tcp.flags & TCP_SYN) && !is_connected(state))
		spin_off(skb, refused && !is_unrefused_copy(a) ? MARK_REFUSED : MARK_COPY);
	if (may_finish_handshake(&a->tcp, state) && !others)
		spin_off(skb, MARK_FINISHED);
	if (bpf_ntohs(a->tunnel.ip.id) & ASKS && is_connected(state))
		plan_challenge(skb, &a->tunnel, &a->flow, a->type, a->by.hash, a->tcp.ack);
	else if (bpf_ntohs(a->tunnel.ip.id) & ASKS_TALLY && is_connected(state))
		plan_tally(&a->flow, a->by.hash, bpf_ntohs(a->tunnel.ip.id));
	if (a->tcp.flags & TCP_SYN)
		note_syn(a->by.hash);
	else if (a->tcp.flags & TCP_ACK && state == BPF_TCP_NEW_SYN_RECV && has_holder(a->by.route))
		note_answered(a->by.hash, a->tcp.ack);
	if (state == BPF_TCP_LAST_ACK)
		note_last_ack(&a->flow);
	if (a->tcp.flags & TCP_SYN)
		forget_fin(&a->flow);
	else if (a->tcp.flags & TCP_FIN || a->by.quiet)
		note_fin(skb, a->type, &a->flow, &a->tcp, state);
	note_window(&a->flow, &a->tcp);
	if (refused) // counted as on a host whose kernel would take it, and answer in vain
		return counted(DELIVERED, counted(FENCED_UNPROVEN_RESET, DROP));
	if (others && !spoil_cookie(skb, a->type, &a->tcp))
		return counted(DROP_REWRITE_FAILED, DROP);
	enum admission admission = admit(skb, a->type);
	if (admission == PORT_CLOSED)
		return counted(DROP_CLOSED_PORT, DROP);
	if (admission == NOT_REWRITTEN || !decapsulate(skb, a->type))
		return counted(DROP_REWRITE_FAILED, DROP);
	mark_delivered(skb, a->by.bucket);
	meter(skb, a->by.bucket);
	return counted(DELIVERED, PASS);
}

// note_finished takes a clone of a segment that may just have finished a handshake.
INLINE int note_finished(struct __sk_buff *skb, struct arrival *a)
{
	if (!note_birth(skb, &a->flow, a->type, a->by.hash, &a->tcp))
		return DROP;
	volunteer(skb, &a->flow, a->by.hash);
	if (is_copy(a) && route_kind(a->by.route) == FORWARD)
		note_handshake(&a->flow, true); // a latecomer
	return DROP;
}

INLINE __be16 held_mark(route_t route) { return bpf_htons(SLOT_HELD | route_slot(route)); }

INLINE int hold(struct __sk_buff *skb, struct arrival *a)
{
	if (a->tunnel.hops++ >= MAX_HOPS)
		return counted(DROP_HOP_LIMIT, DROP);
	time_syn(&a->tunnel, &a->tcp);
	a->tunnel.slot = held_mark(a->by.route);
	if (!write_tunnel(skb, &a->tunnel))
		return counted(DROP_REWRITE_FAILED, DROP);
	return counted(HELD, bpf_redirect(settings.tap, 0));
}

INLINE int follow_handoff(struct __sk_buff *skb, struct arrival *a)
{
	struct record *record = record_of(a->by.route);
	if (!record)
		return counted(DROP_NO_ROUTE, DROP);

	enum phase phase = READ_ONCE(record->phase);
	if (READ_ONCE(record->replaying) && a->tunnel.slot != held_mark(a->by.route))
		return hold(skb, a);

	switch (phase) {
	case COMMITTED:
		return forward(skb, a, READ_ONCE(record->peer));
	case ABORTED:
	case ACTIVE:
		return deliver(skb, a);
	default:
		// FREE too: the route was being rewritten, and the agent replays the packet at once.
		return hold(skb, a);
	}
}

// may_catch_up is for a copy whose maker has not heard that the bucket has gone on. A stale front may have no other
// way to the connection. So the copy follows the bucket, but only a connection takes it. A front's copies have no epoch.
INLINE bool may_catch_up(struct __sk_buff *skb, struct arrival *a)
{
	if (!a->tunnel.epoch || bpf_ntohl(a->tunnel.epoch) == route_epoch(a->by.route))
		return false;
	if (route_kind(a->by.route) == FORWARD || route_kind(a->by.route) == CEDED)
		return true;
	struct record *record = route_kind(a->by.route) == IN_HANDOFF ? record_of(a->by.route) : NULL;
	return (record && READ_ONCE(record->phase) == COMMITTED) || is_connected(socket_state(skb, &a->flow, a->type));
}

INLINE int hear(struct __sk_buff *skb, struct signal *s)
{
	if (!is_authentic(s))
		return counted(DROP_BAD_SIGNAL, DROP);
	bool from_member = bpf_map_lookup_elem(&members, &s->ip.saddr);
	switch (s->kind) {
	case HEARTBEAT:
		plan_nudge(skb, s);
		plan_reset(skb);
		return counted(HEARTBEATS_ANSWERED, answer_heartbeat(skb, s, from_member));
	case ECHO:
		return renew(s) ? counted(LEASE_RENEWED, send_kept_probe(skb)) : counted(DROP_BAD_SIGNAL, DROP);
	case REPEAT:
		return counted(REPEATS_HEARD, follow_detour(skb, s));
	case PING:
		return counted(PINGS_ANSWERED, answer_ping(skb, s, from_member ? PONG : WHO));
	default:
		return counted(DROP_BAD_SIGNAL, DROP);
	}
}

INLINE void hear_tunnel(struct __sk_buff *skb, const struct tunnel *t, __u32 *sender)
{
	struct lease *l = own_lease();
	__u64 now = bpf_ktime_get_boot_ns();
	if (!l)
		return;
	note_reached(l, now);
	compare_clocks(l, now, sender, bpf_ntohs(t->slot));
	if (!t->hops)
		keep_alive(l, now, t->ip.saddr);
	if (!skb->gso_size) // a batch cannot be made a stamp, but its acknowledgement can
		tend_lease(skb, l, now);
}

INLINE int nudge_nominee(struct __sk_buff *skb, struct arrival *a, __u32 mark)
{
	if (!(mark == MARK_NUDGE ? next_nominee(&a->flow) : tallied_flow(mark, &a->flow)))
		return DROP;
	a->by = decide(&a->flow);
	return route_kind(a->by.route) == LOCAL ? nudge(skb, &a->flow, a->by.hash, a->by.bucket) : DROP;
}

INLINE int screen_untunnelled(struct __sk_buff *skb)
{
	struct network n = {};

	if (read_network(skb, ETH_HLEN, skb->protocol, &n) && is_vip(&n.dst) && !is_neighbour_discovery(skb, &n))
		return counted(DROP_UNTUNNELLED, DROP);
	return PASS;
}

SEC("tc")
int gate_ingress(struct __sk_buff *skb)
{
	struct arrival a = {};
	struct signal s = {};

	__u32 spun_off = take_mark(skb);
	if (is_stamp(spun_off))
		return counted(STAMPS_SENT, send_stamp(skb, spun_off));
	if (spun_off == MARK_DETOUR)
		return begin_detour(skb);
	if (spun_off == MARK_PROBE)
		return send_kept_probe(skb);
	if (spun_off == MARK_RESET)
		return send_kept_reset(skb);
	if (spun_off == MARK_WHOSE)
		return learn_user(skb);
	if (is_nudge(spun_off))
		return nudge_nominee(skb, &a, spun_off);
	if (!is_tunnelled(skb, &a.tunnel))
		return screen_untunnelled(skb);
	bool whole = read_tunnel(skb, &a.tunnel, &a.type);
	if (!whole && read_signal(skb, &s))
		return hear(skb, &s);
	__u32 *sender = bpf_map_lookup_elem(&members, &a.tunnel.ip.saddr);
	if (!sender)
		return counted(DROP_NOT_MEMBER, DROP);
	if (!whole || parse_inbound(skb, INNER_OFFSET, a.type, &a.flow, &a.tcp) != STEERED)
		return whole && take_reset(skb) ? DROP : counted(DROP_MALFORMED, DROP);

	a.by = decide(&a.flow);
	if (spun_off == MARK_COPY || spun_off == MARK_REFUSED)
		return send_copy(skb, &a, spun_off == MARK_REFUSED);
	if (is_side_mark(spun_off))
		return send_side_copy(skb, &a, spun_off & (MAX_COPIES - 1));
	if (spun_off == MARK_PROMPT)
		return route_kind(a.by.route) == LOCAL ? prompt_socket(skb, a.type, &a.tcp, a.by.bucket) : DROP;
	if (spun_off == MARK_FINISHED)
		return note_finished(skb, &a);
	hear_tunnel(skb, &a.tunnel, sender);
	if (is_old_syn(&a.tunnel, &a.tcp))
		return counted(DROP_OLD_SYN, DROP);
	if (is_side_copy(&a) && !is_connected(socket_state(skb, &a.flow, a.type)))
		return counted(DROP_COPY, DROP);
	if (is_copy(&a) && may_be_latecomer(&a.tunnel, &a.tcp, a.by.bucket, a.by.route))
		return deliver(skb, &a);
	// A copy is for earlier owners, so it cannot come back to its maker.
	if (is_copy(&a) && route_epoch(a.by.route) >= bpf_ntohl(a.tunnel.epoch)) {
		if (!may_catch_up(skb, &a))
			return counted(DROP_COPY, DROP);
		a.tunnel.ip.id = 0; // its maker's question was not for a later owner
	}
	switch (route_kind(a.by.route)) {
	case LOCAL:
		return deliver(skb, &a);
	case FORWARD:
	case CEDED:
		return forward(skb, &a, route_peer(a.by.route));
	case IN_HANDOFF:
		return follow_handoff(skb, &a);
	default:
		return counted(DROP_NO_ROUTE, DROP);
	}
}

// gate_replay runs on the TAP, and hands what the agent writes there back to gate_ingress.
SEC("tc")
int gate_replay(struct __sk_buff *skb)
{
	return bpf_redirect(settings.link, BPF_F_INGRESS);
}

// Egress

INLINE bool is_syn_ack(__u8 flags) { return (flags & (TCP_SYN | TCP_ACK)) == (TCP_SYN | TCP_ACK); }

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
	if (by.quiet && flags & TCP_RST)
		return FENCED_RESET;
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
	return may_be_keepalive(flow, tcp, has_data) || has_data_in_flight(skb) ? DROP : vanish();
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
	if (flags & TCP_RST && !is_from_connection(skb) && !(knows_every_tuple(bucket_route(hash)) && may_reset(l, now)))
		return FENCED_UNPROVEN_RESET;
	return SENT;
}

SEC("tc")
int gate_egress(struct __sk_buff *skb)
{
	struct flow flow = {};
	struct tcp_header tcp = {};
	bool has_data = false;

	if (skb->mark == MARK_TRIAL)
		return take_trial();
	switch (parse_outbound(skb, ETH_HLEN, &flow, &tcp, &has_data)) {
	case STEERED:
		break;
	case FRAGMENT:
	case MALFORMED:
		return counted(FENCED_UNPARSED, DROP);
	default:
		if (is_forged_tunnel(skb))
			return counted(DROP_FORGED, DROP);
		prioritise(skb);
		return PASS;
	}

	__u8 flags = tcp.flags;
	if (skb->protocol == ETH_IPV4 && is_health_port(flow.service_port))
		return PASS; // the answer of a front that shares this host
	if (skb->mark == MARK_CLEARED) {
		skb->mark = 0;
		return PASS; // it has been through once
	}
	if (is_from_destroyed(skb))
		return counted(FENCED, DROP);
	if (is_syn_ack(flags) && is_from_stranger(skb, &flow))
		return counted(DROP_OTHER_USER, DROP);
	if (is_syn_ack(flags))
		note_handshake(&flow, is_cookie(skb));
	note_departure(skb, &flow);
	note_clock(skb, &flow, &tcp);
	struct decision by = decide(&flow);
	if (is_syn_ack(flags)) {
		note_first_seq(by.hash, &tcp);
		note_greeting(by.hash, &tcp);
		expect_answer(by.hash, &tcp);
	}
	if (by.quiet && flags == TCP_RST && acknowledge_fin(skb, &flow, &tcp))
		flags = tcp.flags = TCP_ACK;
	int fate = outcome(by, flags);
	if (fate == UNDECIDED)
		fate = outcome(decide(&flow), flags);
	if (fate == UNDECIDED)
		fate = FENCED;
	if (fate == FENCED && is_syn_ack(flags) && awaits_latecomers(by.bucket, by.route))
		fate = FENCED_SYN_ACK;
	if (fate == SENT && flags == TCP_RST && has_just_closed(&flow))
		fate = FENCED_RESET;
	if (fate == SENT && flags == (TCP_RST | TCP_ACK) && !tcp.seq && !is_from_connection(skb) && awaits_worker(&flow))
		fate = FENCED_RESET; // the kernel's refusal of a SYN
	if (fate == SENT) {
		fate = check_lease(skb, by.hash, flags, tcp.seq);
		if (fate == FENCED_SYN_ACK && may_detour(by.hash))
			spin_off(skb, MARK_DETOUR);
		if (fate == FENCED_UNPROVEN_RESET)
			note_refusal(by.hash, tcp.seq);
		if (fate == FENCED_UNPROVEN_RESET && flags == TCP_RST)
			keep_reset(&flow, &tcp, bucket_route(by.hash));
	}
	if (fate == FENCED_NO_LEASE && flags == TCP_ACK && !has_data && is_window_probe(&flow, &tcp))
		keep_probe(skb, &flow);
	if (fate == FENCED_NO_LEASE || fate == OVERDUE)
		return counted(fate == OVERDUE ? FENCED : fate, stall(skb, &flow, &tcp, has_data));
	// It may be a window probe. Anything else should stay unsent, to go out the moment the fence is lifted.
	if (fate == FENCED && flags == TCP_ACK && !has_data)
		return counted(FENCED, vanish());
	// If it is a repeat, its client may be connected, and a refusal would end the half-open socket.
	if (fate == FENCED_SYN_ACK)
		return counted(fate, vanish());
	if (fate != SENT)
		return counted(fate, DROP);
	if (is_challenge(skb->mark))
		return make_challenge(skb, &flow) ? counted(CHALLENGES_SENT, PASS) : DROP;
	if (!(flags & (TCP_SYN | TCP_RST)) && needs_witness() && !send_tally(skb, by.hash))
		send_challenges(skb, by.hash);
	if (is_syn_ack(flags) && !clamp_mss(skb))
		return counted(DROP_REWRITE_FAILED, DROP);
	if (is_syn_ack(flags)) {
		prioritise_syn_ack(skb);
		note_sack(skb, by.hash);
	}
	if (skb->mark != MARK_UNCOUNTED && !has_data && may_be_cut_off() && may_be_keepalive(&flow, &tcp, has_data))
		return send_uncounted(skb);
	meter(skb, by.bucket);
	if (is_syn_ack(flags))
		return counted(SENT, send_syn_ack(skb));
	return counted(SENT, is_starving(skb, &flow, &tcp, has_data) ? spare_from_starving(skb) : PASS);
}

// gate_elsewhere runs on the host's other links. One that lies beneath the gate's sees
// each segment a second time, and agrees with gate_egress unless the lease has just lapsed, or a fence has just gone up.
SEC("tc")
int gate_elsewhere(struct __sk_buff *skb)
{
	struct flow flow = {};
	struct tcp_header tcp = {};
	bool has_data = false;

	if (is_forged_elsewhere(skb))
		return counted(DROP_FORGED, DROP);
	if (skb->ingress_ifindex || parse_outbound(skb, network_offset(skb), &flow, &tcp, &has_data) != STEERED)
		return PASS;
	__u64 hash = flow_hash(&flow);
	if (is_syn_ack(tcp.flags))
		expect_answer(hash, &tcp);
	if (is_superseded() || is_direct(&flow, hash, is_syn_ack(tcp.flags)))
		return PASS;
	// Other routes last, and would cut off a container's connection that is not known for one.
	struct decision by = decide(&flow);
	int fence = route_kind(by.route) == IN_HANDOFF ? outcome(by, tcp.flags) : SENT;
	if (fence == FENCED || fence == OVERDUE)
		return counted(FENCED, is_syn_ack(tcp.flags) ? vanish() : stall(skb, &flow, &tcp, has_data));
	enum counter fate = check_lease(skb, hash, tcp.flags, tcp.seq);
	if (fate == FENCED_NO_LEASE)
		return counted(fate, stall(skb, &flow, &tcp, has_data));
	return fate == SENT ? PASS : counted(fate, vanish());
}
