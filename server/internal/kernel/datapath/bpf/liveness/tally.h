// A client without SACK cannot say which old bytes it got (witness.h), but every TCP answers each with an ACK.
// So for such a client the secret is how many there were:
//
//	1. A successor sees the same bare ACK twice in a burst. It picks a number, and puts it in the question of its copies.
//	2. When those have stopped, the holder sends that many challenges at once.
//	3. The successor counts the next burst, and picks again. A right count scores a point, and a wrong one loses one.
//
// A guess is right one time in eight, so a stranger reaches ten points about once in 300 million guesses.
#pragma once

#include "progress.h"
#include "sack.h"
#include "witness.h"

#define ASKS_TALLY 0x4000 // in a question that has no nonce
#define TALLIES 8
#define TALLY_STEP 3 // so that a count may be out by one, for a loss or a keepalive
#define ENOUGH_POINTS 10
#define BURST_GAP (200 * MILLISECOND)

INLINE __u32 tally_of(__u32 pick) { return CHALLENGES + (pick & (TALLIES - 1)) * TALLY_STEP; }

// The holder

#define TALLIED 8
#define TALLIED_FOR (2000 * MILLISECOND)

struct tallied {
	struct flow flow; // a torn one has no socket
	__u64 hash;
	__u64 asked; // since boot
	__u64 owed;
};

// By a hash of the flow. They are few, since each is sent about 25 segments a second.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, TALLIED);
	__type(key, __u32);
	__type(value, struct tallied);
} tallied SEC(".maps");

INLINE struct tallied *tallied_at(__u32 index)
{
	index &= TALLIED - 1;
	return bpf_map_lookup_elem(&tallied, &index);
}

INLINE struct tallied *tallied_place(__u64 hash) { return tallied_at(hash >> 32); }

INLINE __u64 since_asked(const struct tallied *t) { return bpf_ktime_get_boot_ns() - READ_ONCE(t->asked); }

// volunteer gives a new connection a place that nobody is using, so that a gate has clients to wake though it has no agent.
INLINE void volunteer(struct __sk_buff *skb, const struct flow *flow, __u64 hash)
{
	struct tallied *t = tallied_place(hash);
	if (!t || is_connected(socket_state(skb, &t->flow, is_mapped(&t->flow.service) ? ETH_IPV4 : ETH_IPV6)))
		return;
	t->flow = *flow;
	t->hash = hash;
	t->asked = t->owed = 0;
}

// plan_tally is for a copy that is about to reach a connection. A flow keeps its place while it goes on answering.
// One that reports duplicates is given none, since it would get no other challenge, and its answers are not counted.
INLINE void plan_tally(const struct flow *flow, __u64 hash, __u16 id)
{
	struct tallied *t = tallied_place(hash);
	if (!t || !needs_witness() || is_known_to_sack(hash) || (READ_ONCE(t->hash) != hash && since_asked(t) < TALLIED_FOR))
		return;
	t->flow = *flow;
	t->hash = hash;
	t->asked = bpf_ktime_get_boot_ns();
	t->owed = tally_of(id);
}

// is_resting keeps two bursts from running together.
INLINE bool is_resting(const struct tallied *t) { return since_asked(t) < 2 * BURST_GAP; }

// send_tally is for a segment that is about to leave. It reports whether the flow is being tallied, which any other challenge would spoil.
INLINE bool send_tally(struct __sk_buff *skb, __u64 hash)
{
	struct tallied *t = tallied_place(hash);
	if (!t || READ_ONCE(t->hash) != hash || since_asked(t) >= TALLIED_FOR || is_known_to_sack(hash))
		return false;
	if (is_resting(t))
		return true;
	__u64 owed = __sync_lock_test_and_set(&t->owed, 0);
	__u32 was = skb->mark;
	skb->mark = MARK_CHALLENGE | CHALLENGE_MASK;
#pragma nounroll
	for (__u32 i = 0; i < tally_of(TALLIES - 1) && i < owed; i++)
		bpf_clone_redirect(skb, settings.link, 0);
	skb->mark = was;
	return true;
}

// The successor

struct score {
	__u64 last; // repeat, since boot
	__u32 epoch; // of the route, so that an earlier absence does not count
	__u32 count; // in this burst
	__u32 wanted; // in this burst
	__u32 pick; // for the next
	__u32 picked; // when, by seconds_of; zero if it has not
	__u16 points;
	__be16 window; // of the last repeat
};

struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 14);
	__type(key, struct flow);
	__type(value, struct score);
} scores SEC(".maps");

INLINE __u32 seconds_of(__u64 time) { return (time >> 30) + 1; } // nearly

// is_stale is true once a pick is 3 to 4 s old. Otherwise a client could keep an answer until its gateway had died.
INLINE bool is_stale(const struct score *s, __u64 now) { return s->picked && (__s32)(seconds_of(now) - s->picked) > 3; }

INLINE void judge_burst(struct score *s, route_t route)
{
	__u32 count = s->count, wanted = s->wanted, points = s->points;

	s->count = s->wanted = 0;
	if (!wanted)
		return;
	if (count + 1 - wanted >= TALLY_STEP) {
		s->points = points - !!points;
		return;
	}
	s->points = points + (points < ENOUGH_POINTS);
	if (points + 1 >= ENOUGH_POINTS)
		note_sign(route, PROOF);
}

// note_repeat takes a bare ACK that acknowledges nothing new. It returns the question for its copy, or zero if that has no number to ask for.
INLINE __be16 note_repeat(const struct flow *flow, __be16 window, route_t route)
{
	__u64 now = bpf_ktime_get_boot_ns();
	struct score *s = bpf_map_lookup_elem(&scores, flow);

	if (!s || s->epoch != route_epoch(route) || is_stale(s, now)) {
		struct score first = {.last = now, .epoch = route_epoch(route), .count = 1};
		bpf_map_update_elem(&scores, flow, &first, BPF_ANY);
		return 0;
	}
	if ((__s64)(now - s->last) > (__s64)BURST_GAP)
		judge_burst(s, route);
	s->last = now;
	__u32 count = ++s->count;
	if (count >= CHALLENGES - 1 && window == s->window) // a client that gets nothing may still open its window
		note_sign(route, ANSWERED);
	s->window = window;
	if (count == 2) { // one alone is a keepalive
		s->wanted = s->picked ? tally_of(s->pick) : 0;
		s->pick = bpf_get_prandom_u32() & (TALLIES - 1);
		s->picked = seconds_of(now);
	}
	return count < 2 ? 0 : bpf_htons(ASKS_TALLY | s->pick);
}
