// A gate may send only while it has a lease, so one that is declared dead has fallen silent.
// A lease runs from when a front vouched for the gate, however late the news of that arrives.
#pragma once

#include "../packet/segment.h"
#include "clocks.h"

#define MILLISECOND 1000000ULL
#define LEASE (2000 * MILLISECOND) // failover.Lease
#define LATELY (3000 * MILLISECOND) // how long a heartbeat or an echo is news
#define RESET_PROOF (1200 * MILLISECOND) // failover.ResetProof
#define BRIEF_CUT (2200 * MILLISECOND) // too short for a successor: that and failover.UnheardAfter
#define LEAP 6 // in ticks, and less than failover's slack
#define RENEW_AFTER (100 * MILLISECOND) // so that the CPUs seldom write to it
#define RETRY_AFTER (20 * MILLISECOND)

#define KNOWN_FRONTS 64

// Times are since boot.
struct lease {
	__u64 until;
	__u64 stamped;
	__u64 retired; // an incarnation that has given its lease up for good
	__u64 resets_until; // the agent has seen that this gateway has no successor
	__u64 reached_until; // a BRIEF_CUT from the last packet that came from another host
	__u64 leapt; // when this clock last disagreed with another node's
	__be32 fronts[KNOWN_FRONTS]; // the agent writes them, with no gap
	__u64 vouched[KNOWN_FRONTS]; // when each last did. The agent gives a drained one the end of time
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct lease);
} lease SEC(".maps");

INLINE struct lease *own_lease(void)
{
	__u32 only = 0;
	struct lease *l = bpf_map_lookup_elem(&lease, &only);
	return l && READ_ONCE(l->retired) != settings.incarnation ? l : NULL;
}

enum event {
	DOUBTED, // this gateway may have been unheard, as far as the gate can tell
	HEARTBEAT_CAME,
	EVENTS,
};

// The last time of each event.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, EVENTS);
	__type(key, __u32);
	__type(value, __u64);
} doubt SEC(".maps");

INLINE void note_time(__u32 event, __u64 now)
{
	__u64 *last = bpf_map_lookup_elem(&doubt, &event);
	if (last)
		*last = now;
}

INLINE __u64 last_time(__u32 event)
{
	__u64 *last = bpf_map_lookup_elem(&doubt, &event);
	return last ? READ_ONCE(*last) : 0;
}

// What the fronts have told this gate, besides its lease.
struct news {
	__u64 echoed; // when a stamp last came back
	__u64 unanswered; // when a heartbeat last came from a front that does not hear this gate
	__u64 steering; // the last heartbeat's digest of the claims by which its front steers here
	__u64 steering_since;
	__u64 asked_who; // see newcomers.h
	__be32 front; // that sent the last heartbeat
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct news);
} news SEC(".maps");

INLINE struct news *own_news(void)
{
	__u32 only = 0;
	return bpf_map_lookup_elem(&news, &only);
}

// note_steering takes fronts that disagree, or that do not say, for a steering that keeps changing.
INLINE void note_steering(__be32 front, __u64 digest, __u64 now)
{
	struct news *n = own_news();
	if (n)
		n->front = front;
	if (!n || (digest && digest == READ_ONCE(n->steering)))
		return;
	n->steering_since = now;
	n->steering = digest;
}

// extend may shorten the lease a little if two CPUs race.
INLINE void extend(struct lease *l, __u64 from)
{
	if (from + LEASE >= READ_ONCE(l->until) + RENEW_AFTER)
		l->until = from + LEASE;
}

// all_vouched notes one front's word, and returns the oldest of every front's last.
// It is global so that the verifier goes through its loop only once.
__noinline __u64 all_vouched(__be32 front, __u64 when)
{
	struct lease *l = own_lease();
	__u64 oldest = when;
	for (__u32 i = 0; l && i < KNOWN_FRONTS && READ_ONCE(l->fronts[i]); i++) {
		if (READ_ONCE(l->fronts[i]) == front)
			l->vouched[i] = when;
		__u64 last = READ_ONCE(l->vouched[i]);
		oldest = last < oldest ? last : oldest;
	}
	return oldest;
}

// take_word takes a heartbeat or an echo. A death takes some front, so the word of all is enough, though none is sure.
// So is any one's, as of when the agent last read that this gateway is heard: a death takes longer than a lease.
INLINE void take_word(struct __sk_buff *skb, struct lease *l, __be32 front, __u64 when)
{
	__u64 safe = all_vouched(front, when), proof = READ_ONCE(l->resets_until);
	if (proof > safe + RESET_PROOF)
		safe = proof - RESET_PROOF;
	extend(l, read_trailer(skb) & UNSURE && safe < when ? safe : when);
}

// keeps_alive is for a packet that came straight from a front that vouches for this gate.
// Only a round trip revives a lease: clocks wrap, so after a long pause an old packet may look new.
INLINE bool keeps_alive(const struct lease *l, __u64 now, __u64 age) { return now < READ_ONCE(l->until) && age < LEASE; }

// A host that is the only front keeps its lease when it is cut off. This tells it that it may be.
INLINE void note_reached(struct lease *l, __u64 now)
{
	if (now > READ_ONCE(l->reached_until))
		note_time(DOUBTED, now);
	if (now + BRIEF_CUT > READ_ONCE(l->reached_until) + RENEW_AFTER)
		l->reached_until = now + BRIEF_CUT;
}

INLINE bool may_be_cut_off(void)
{
	struct lease *l = own_lease();
	return l && bpf_ktime_get_boot_ns() > READ_ONCE(l->reached_until);
}

// compare_clocks notices a pause that a hypervisor has hidden from this machine, on the very
// packet that could draw a reset. A slow packet looks the same, and only puts resets off.
INLINE void compare_clocks(struct lease *l, __u64 now, struct clocks *c, __u16 slot)
{
	if (slot & SLOT_HELD || !(slot & SLOT_CLOCK))
		return;
	__u16 offset = offset_of(slot, now), was = READ_ONCE(c->last);
	if (was && ((offset - was + LEAP) & SLOT_CLOCK) <= 2 * LEAP)
		return;
	__sync_lock_test_and_set(&l->leapt, now); // before any other CPU can find the clocks in step
	c->last = offset;
}

// may_reset reports whether the agent has lately seen that this gateway has no successor.
INLINE bool may_reset(const struct lease *l, __u64 now)
{
	__u64 until = READ_ONCE(l->resets_until);
	return now < until && READ_ONCE(l->leapt) + RESET_PROOF < until;
}

INLINE bool runs_low(const struct lease *l, __u64 now) { return now + LEASE / 2 > READ_ONCE(l->until); }

// tend_lease has every front sent a stamp, if one is wanted: most may be off.
// Any packet will do, so a fleet needs no daemon.
INLINE void tend_lease(struct __sk_buff *skb, struct lease *l, __u64 now)
{
	if (!runs_low(l, now) || now < READ_ONCE(l->stamped) + RETRY_AFTER)
		return;
	l->stamped = now;
	for (__u32 i = 0; i < KNOWN_FRONTS && READ_ONCE(l->fronts[i]); i++)
		spin_off(skb, MARK_STAMP + i);
}

INLINE bool is_stamp(__u32 mark) { return (mark & ~(KNOWN_FRONTS - 1)) == MARK_STAMP; }

// send_stamp turns a spun-off clone into a stamp. What is left of it is padding.
STEP send_stamp(struct __sk_buff *skb, __u32 mark)
{
	struct lease *l = own_lease();
	struct tunnel t = {};
	if (!l)
		return DROP;
	__be32 front = READ_ONCE(l->fronts[mark & (KNOWN_FRONTS - 1)]);

	if (!is_tunnelled(skb, &t)) {
		// It was on its way out, and may be too long to take the tunnel's headers. Its echo must have room for a probe.
		const __u32 headers = ETH_HLEN + sizeof(struct ipv6hdr) + sizeof(struct header);
		if (bpf_skb_change_tail(skb, headers, 0) || !encapsulate_in(skb, &t, 0, sizeof(t)) || !write_frame(skb, &t))
			return DROP;
	} else if (skb->gso_size || bpf_skb_load_bytes(skb, ETH_HLEN, &t, sizeof(t))) {
		return DROP;
	}

	struct signal s = {.ip = t.ip, .udp = t.udp, .incarnation = settings.incarnation, .time = bpf_ktime_get_boot_ns()};
	write_clock(skb, 0); // or a front that adds none would seem to have
	return send_signal(skb, &s, STAMP, front);
}

// answer_heartbeat asks for an echo if the heartbeat seems late, so each front's clock is known before any cut.
INLINE int answer_heartbeat(struct __sk_buff *skb, struct signal *s, struct clocks *member)
{
	struct lease *l = own_lease();
	__u16 reading = read_clock(skb);
	__u64 now = bpf_ktime_get_boot_ns(), age = age_of(member, reading, now);
	bool late = s->heartbeat.vouched == VOUCHED_HEARD && reading && age > (__u64)LEAP << TICK_BITS;
	note_steering(s->ip.saddr, s->heartbeat.digest, now);
	note_time(HEARTBEAT_CAME, now);
	struct news *n = own_news();
	if (n && s->heartbeat.vouched == VOUCHED_UNHEARD)
		n->unanswered = now;
	if (s->heartbeat.vouched == VOUCHED_UNHEARD)
		note_time(DOUBTED, now);
	if (l && s->heartbeat.vouched && keeps_alive(l, now, age))
		take_word(skb, l, s->ip.saddr, now - age);
	if (l && s->ip.saddr != bpf_htonl(settings.addr))
		note_reached(l, now);
	s->incarnation = settings.incarnation;
	s->time = l && (late || runs_low(l, now)) ? now : 0;
	return send_signal(skb, s, member ? ALIVE : STRANGER, s->ip.saddr);
}

// renew takes an authentic echo. The lease runs from the stamp.
INLINE bool renew(struct __sk_buff *skb, const struct signal *echo, struct clocks *member)
{
	struct lease *l = own_lease();
	if (!l || echo->incarnation != settings.incarnation)
		return false;
	if (!echo->time) { // no death is undone, whatever a front that has missed it says
		l->retired = settings.incarnation;
		return false;
	}
	__u64 now = bpf_ktime_get_boot_ns();
	if (now >= READ_ONCE(l->until))
		note_time(DOUBTED, now);
	struct news *n = own_news();
	if (n)
		n->echoed = now;
	note_echo(member, read_clock(skb), echo->time);
	take_word(skb, l, echo->ip.saddr, echo->time);
	return true;
}
