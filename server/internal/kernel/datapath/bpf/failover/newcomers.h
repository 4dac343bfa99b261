// A gateway may join, and get this one's buckets, while this one's agent is away. So a gate that gets a stranger's packet
// asks a front who owns its bucket, and takes that owner for a member. The client's next try then gets through.
#pragma once

#include "../gate/arrival.h"
#include "../liveness/lease.h"

INLINE void plan_who(struct __sk_buff *skb)
{
	struct news *n = own_news();
	__u64 now = bpf_ktime_get_boot_ns();
	if (!n || !READ_ONCE(n->front) || skb->gso_size || now < READ_ONCE(n->asked_who) + RETRY_AFTER)
		return;
	n->asked_who = now;
	spin_off(skb, MARK_WHO);
}

// ask_who takes a spun-off clone. Half of the incarnation, and the time, keep an answer from being replayed.
STEP ask_who(struct __sk_buff *skb)
{
	struct arrival a = {};
	struct news *n = own_news();
	if (!n || !read_tunnel(skb, &a.tunnel, &a.type) || parse_inbound(skb, INNER_OFFSET, a.type, &a.flow, &a.tcp) != STEERED)
		return DROP;
	struct signal s = {.ip = a.tunnel.ip, .udp = a.tunnel.udp, .who = {flow_hash(&a.flow), settings.incarnation, bpf_ktime_get_boot_ns()}};
	return send_signal(skb, &s, WHO, READ_ONCE(n->front));
}

INLINE bool admit_owner(const struct signal *s)
{
	__be32 owner = bpf_htonl(s->owner.addr);
	struct clocks unknown = {};
	if (s->owner.incarnation != (__u32)settings.incarnation || bpf_ktime_get_boot_ns() - s->owner.time > LEASE)
		return false;
	bpf_map_update_elem(&members, &owner, &unknown, BPF_NOEXIST);
	return true;
}
