// A death does not wait for a front that nobody hears. That front may be only cut off, and know nothing of it.
// So a front's word is enough for a lease only while it is sure that it has not been passed over:
//
//   - its report is in the store, so no death can go without it; or
//   - the routers keep sending it packets. One that is cut off goes on standby, so then they have no better front.
//
// Without a report it also sends questions to a VIP. They stand in for idle clients' packets, and whichever
// front gets one has heard the asker. So no front is passed over while it still has its routers.
#pragma once

#include "../routers/rival.h"

#define MARK_QUESTION 0x524c5920
#define MARK_TCP_QUESTION 0x524c591f // see tcp_question.h

#define ASK_EVERY 100000000ULL
#define ROUTED_AFTER 1250000000ULL // failover.LateAnswer: by then a gate that is back has been told if it is dead
#define ROUTED_FOR 1500000000ULL

// Times are since boot. The daemon writes the first three.
struct standing {
	__u64 reported_until;
	__u64 router_and_vip; // the router in the high half
	__u64 trying_until; // it has lately yielded the VIPs, so if it has them now, its rival may be about to take them back
	__u64 routed_since, routed_last;
	__u64 asked;
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct standing);
} standing SEC(".maps");

// The fronts whose questions have come here, since the daemon emptied this.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 10);
	__type(key, __be32);
	__type(value, __u8);
} askers SEC(".maps");

INLINE struct standing *own_standing(void)
{
	__u32 only = 0;
	return bpf_map_lookup_elem(&standing, &only);
}

INLINE bool is_reported(void)
{
	struct standing *s = own_standing();
	return s && bpf_ktime_get_boot_ns() < READ_ONCE(s->reported_until);
}

INLINE bool is_trying(void)
{
	struct standing *s = own_standing();
	return s && bpf_ktime_get_boot_ns() < READ_ONCE(s->trying_until);
}

// is_sure is Front.Sure in Go.
INLINE bool is_sure(void)
{
	struct standing *s = own_standing();
	if (!s)
		return false;
	__u64 now = bpf_ktime_get_boot_ns(), last = READ_ONCE(s->routed_last);
	return now < READ_ONCE(s->reported_until) || (now < last + ROUTED_FOR && last > READ_ONCE(s->routed_since) + ROUTED_AFTER);
}

// note_routed is for a packet that the routers have sent to a VIP. It reports whether that was news.
INLINE bool note_routed(__u64 now)
{
	struct standing *s = own_standing();
	if (!s || now < READ_ONCE(s->routed_last) + ASK_EVERY / 2) // so that the CPUs seldom write to it
		return false;
	if (now > READ_ONCE(s->routed_last) + ROUTED_FOR)
		__sync_lock_test_and_set(&s->routed_since, now); // before any other CPU can see the next
	s->routed_last = now;
	return true;
}

// plan_question takes a signal, a tunnelled packet or a tick, so it needs no daemon.
INLINE void plan_question(struct __sk_buff *skb, __u64 now)
{
	struct standing *s = own_standing();
	if (!s || now + ROUTED_AFTER < READ_ONCE(s->reported_until) || now < READ_ONCE(s->asked) + ASK_EVERY || skb->gso_size ||
	    !READ_ONCE(s->router_and_vip))
		return;
	s->asked = now;
	spin_off(skb, MARK_QUESTION);
	spin_off(skb, MARK_TCP_QUESTION);
}

// shape_tick gives a signal's headers to a frame that a kernel's timer has sent, so that questions go on through a lull. See ticks.go.
INLINE bool shape_tick(struct __sk_buff *skb)
{
	struct {
		struct iphdr ip;
		struct udphdr udp;
	} blank = {
		{.version = 4, .ihl = 5, .tot_len = bpf_htons(sizeof(struct signal)), .frag_off = bpf_htons(IP_DONT_FRAGMENT), .protocol = IPPROTO_UDP},
		{.dest = bpf_htons(TUNNEL_PORT), .len = bpf_htons(sizeof(struct signal) - sizeof(struct iphdr))},
	};
	struct ethhdr ethernet = {.h_proto = ETH_IPV4};
	return !bpf_skb_change_tail(skb, ETH_HLEN + sizeof(struct signal), 0) && !bpf_skb_store_bytes(skb, 0, &ethernet, sizeof(ethernet), 0) &&
	       !bpf_skb_store_bytes(skb, ETH_HLEN, &blank, sizeof(blank), 0);
}

// send_question takes a spun-off clone. It has a new port each time, to try every path.
INLINE int send_question(struct __sk_buff *skb)
{
	struct standing *own = own_standing();
	struct signal s = {};
	skb->mark = 0;
	if (!own || bpf_skb_load_bytes(skb, ETH_HLEN, &s, sizeof(s)))
		return DROP;
	s.udp.source = bpf_htons(0xc000 | bpf_get_prandom_u32());
	__u64 both = READ_ONCE(own->router_and_vip);
	s.who_serves.router = both >> 32;
	s.who_serves.vip = both;
	return ask_by_router(skb, &s);
}

INLINE void hear_question(const struct signal *s)
{
	__be32 asker = s->ip.saddr;
	__u8 yes = 1;
	note_routed(bpf_ktime_get_boot_ns());
	bpf_map_update_elem(&askers, &asker, &yes, BPF_NOEXIST);
}
