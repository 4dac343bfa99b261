// A reset for an unknown tuple is right only if this gateway had no successor when the segment came. No clock here can show that,
// since a hypervisor may have hidden a pause. So the gate keeps each such reset until the agent has read the store since.
// That is as if the client's packet had been slow: there must still be no socket, and every fence holds.
#pragma once

#include "../liveness/lease.h"
#include "../handoff/ended.h"
#include "../handoff/probes.h"
#include "../packet/seal.h"
#include "successor.h"

#define RESET_KEPT_FOR (2000 * MILLISECOND)
#define STRAY_KEPT_MS 60000 // through an outage of the store: its client may not try again for as long
#define HOP_COSTS_MS 60 // so that none is passed round for long
#define LAST_TURN 1 // a word of its header that a reset does not use

struct {
	__uint(type, BPF_MAP_TYPE_QUEUE);
	__uint(max_entries, 1 << 16); // what the agent can add between two heartbeats: see waiters.h
	__type(value, struct kept_probe);
} kept_resets SEC(".maps");

// A stray is a reset that awaits such a reading. These have their own queue, so that a flood displaces no waiter's.
struct stray {
	struct flow flow;
	__be32 seq;
	__u16 life;  // in milliseconds
	__u16 state; // of its tuple
	__u64 came;  // since boot
};

struct {
	__uint(type, BPF_MAP_TYPE_QUEUE);
	__uint(max_entries, 1 << 14); // for each reading
	__type(value, struct stray);
} strays SEC(".maps");

// One word: the lease's resets_until when that queue last had no room.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u64);
} strays_full SEC(".maps");

// A client that found no room might not try again for two minutes. So until the next reading, the last one must do.
INLINE bool has_no_room_for_strays(const struct lease *l)
{
	__u32 only = 0;
	__u64 *at = bpf_map_lookup_elem(&strays_full, &only);
	return at && READ_ONCE(*at) == READ_ONCE(l->resets_until);
}

INLINE struct tcp_header bare_reset(const struct flow *flow, __be32 seq)
{
	return (struct tcp_header){.src = flow->service_port, .dst = flow->client_port, .seq = seq, .offset = sizeof(struct tcp_header) / 4 << 4, .flags = TCP_RST};
}

INLINE void queue_reset(const struct flow *flow, __be32 seq, __u16 life, __u16 state)
{
	__u64 now = bpf_ktime_get_boot_ns();
	union {
		struct kept_probe kept;
		struct stray stray;
	} r = {.stray = {.flow = *flow, .seq = seq, .life = life, .state = state, .came = now}};
	struct lease *l = own_lease();
	if (!bpf_map_push_elem(&strays, &r, 0) || !l)
		return;
	__u32 only = 0;
	__u64 *full_at = bpf_map_lookup_elem(&strays_full, &only);
	if (full_at)
		*full_at = READ_ONCE(l->resets_until);
	r.kept.header = (struct header){.tcp = bare_reset(flow, seq)}; // the flow is in place
	r.kept.until = now + (life * MILLISECOND < RESET_KEPT_FOR ? life * MILLISECOND : RESET_KEPT_FOR);
	bpf_map_push_elem(&kept_resets, &r, 0);
}

// is_proven_since reports whether the agent's last reading was asked for after a time.
INLINE bool is_proven_since(const struct lease *l, __u64 time) { return time + RESET_PROOF < READ_ONCE(l->resets_until); }

INLINE bool had_proof_lately(void)
{
	struct lease *l = own_lease();
	return l && bpf_ktime_get_boot_ns() < READ_ONCE(l->resets_until) + RESET_KEPT_FOR;
}

// keep_reset takes a bare reset that was unproven, and keeps it if only a reading of the store is in its way.
INLINE void keep_reset(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *tcp, route_t bucket)
{
	if (had_proof_lately() && knows_every_tuple(bucket))
		queue_reset(flow, tcp->seq, STRAY_KEPT_MS, socket_state(skb, flow, skb->protocol));
}

// plan_reset has a clone of a heartbeat, or of the agent's prompt, come back for the next one.
INLINE void plan_reset(struct __sk_buff *skb)
{
	struct lease *l = own_lease();
	union {
		struct kept_probe kept;
		struct stray stray;
	} next = {};
	if (l && may_reset(l, bpf_ktime_get_boot_ns()) &&
	    (!bpf_map_peek_elem(&kept_resets, &next) || (!bpf_map_peek_elem(&strays, &next) && is_proven_since(l, next.stray.came))))
		spin_off(skb, MARK_RESET);
}

// take_stray takes the next if it is due. It returns the state that its tuple had, or zero if there is none.
INLINE __u32 take_stray(struct kept_probe *kept)
{
	struct lease *l = own_lease();
	struct stray s = {};
	if (!l || bpf_map_peek_elem(&strays, &s) || !is_proven_since(l, s.came) || bpf_map_pop_elem(&strays, &s))
		return 0;
	if (!is_proven_since(l, s.came)) { // another CPU took the one that was due
		bpf_map_push_elem(&strays, &s, 0);
		return 0;
	}
	kept->flow = s.flow;
	kept->header.tcp = bare_reset(&s.flow, s.seq);
	kept->until = s.came + s.life * MILLISECOND;
	return s.state;
}

// A passed_reset follows a tunnel's header in place of a packet. A gate of an earlier build drops it as malformed.
struct passed_reset {
	__u32 zero;
	__be32 seq;
	struct flow flow;
	__be32 milliseconds; // for which it is still to be kept
};

// pass_reset turns a clone of a heartbeat into that. Only a bucket's owner can know that a tuple has no socket.
INLINE int pass_reset(struct __sk_buff *skb, const struct kept_probe *kept, __u64 left, __u32 owner, __u64 hash)
{
	struct passed_reset r = {.seq = kept->header.tcp.seq, .flow = kept->flow, .milliseconds = bpf_htonl((left < RESET_KEPT_FOR ? left : RESET_KEPT_FOR) / MILLISECOND)};
	struct tunnel t = {};
	if (!is_tunnelled(skb, &t))
		return DROP;
	t.version = TUNNEL_VERSION;
	t.hops = 1; // it keeps no lease alive
	t.ip.tot_len = bpf_htons(sizeof(t) + sizeof(r));
	t.udp.len = bpf_htons(sizeof(t) + sizeof(r) - sizeof(t.ip));
	bpf_skb_change_tail(skb, INNER_OFFSET + sizeof(r), 0);
	if (bpf_skb_store_bytes(skb, INNER_OFFSET, &r, sizeof(r), 0) || !address_to(skb, &t, owner, 0, SLOT_COPY, hash, NEXT_NONE))
		return DROP;
	return send_out(t.ip.daddr);
}

// take_reset reports whether a member's tunnelled frame was a passed_reset. It is kept like one of this gate's own.
INLINE bool take_reset(struct __sk_buff *skb, struct tunnel *t)
{
	struct passed_reset r = {};
	if (bpf_skb_load_bytes(skb, INNER_OFFSET, &r, sizeof(r)) || r.zero || !r.milliseconds || bpf_ntohl(r.milliseconds) > RESET_KEPT_FOR / MILLISECOND)
		return false;
	if (!unseal(t, flow_hash(&r.flow)))
		return false;
	if (bpf_ntohl(r.milliseconds) > HOP_COSTS_MS) {
		queue_reset(&r.flow, r.seq, bpf_ntohl(r.milliseconds) - HOP_COSTS_MS, BPF_TCP_CLOSE);
		plan_reset(skb);
	}
	return true;
}

STEP send_kept_reset(struct __sk_buff *skb)
{
	struct kept_probe kept = {};
	__u32 was = take_stray(&kept); // first, since those that wait for a handoff never leave the other queue empty
	if (!was && bpf_map_pop_elem(&kept_resets, &kept))
		return DROP;
	__s64 left = kept.until - bpf_ktime_get_boot_ns();
	__u64 hash = flow_hash(&kept.flow);
	route_t bucket = bucket_route(hash);
	if (left > 0 && route_kind(bucket) == IN_HANDOFF && !knows_every_tuple(bucket)) {
		// It goes to the back. Once the whole queue has come round, the next heartbeat goes on.
		__u32 turn = (bpf_ktime_get_boot_ns() >> 27) + 1, last_turn = kept.header.timestamps[LAST_TURN];
		kept.header.timestamps[LAST_TURN] = turn;
		bpf_map_push_elem(&kept_resets, &kept, BPF_EXIST);
		if (turn != last_turn)
			plan_reset(skb);
		return DROP;
	}
	kept.header.timestamps[LAST_TURN] = 0;
	plan_reset(skb);
	if (left < (__s64)MILLISECOND)
		return DROP;
	if (route_kind(bucket) == FORWARD || route_kind(bucket) == CEDED)
		return pass_reset(skb, &kept, left, route_peer(bucket), hash);
	// The route comes before the socket, as for a client's packet. The fences may be much later, after a wait for a neighbour.
	if (!knows_every_tuple(bucket) || trie_find(&flows, kept.flow) || ended_at(&kept.flow, bpf_ntohl(kept.header.tcp.seq)))
		return DROP;
	__u32 state = socket_state(skb, &kept.flow, is_mapped(&kept.flow.service) ? ETH_IPV4 : ETH_IPV6);
	if (state != BPF_TCP_CLOSE && state != BPF_TCP_LISTEN && (state != was || is_connected(state)))
		return DROP;
	skb->mark = MARK_PROVEN;
	return send_segment(skb, &kept.flow, &kept.header);
}
