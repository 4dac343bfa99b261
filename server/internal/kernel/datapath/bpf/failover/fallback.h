// A bucket's last owners may still have stragglers, whose packets go by way of the new one. While
// that is late with a heartbeat, the front also sends each of them a copy. Its gate drops
// every copy that is not for a straggler, so a wrong guess costs only a packet.
#pragma once

#include "../packet/seal.h"

#define MAX_FALLBACKS 3
#define MARK_FALLBACK 0x524c5921 // and the next two, by the place of a holder

struct fallback {
	__u64 until; // it lapses, since the daemon may stop
	__u32 holder;
	__u32 owner; // the late one. Its successor may have a new connection on a straggler's tuple
};

// By bucket, with the place of the holder in the top two bits.
TRIE(__u32, struct fallback, (1 << 14) + 1) fallbacks SEC(".maps");

// fallback_of returns who gets copies of a flow's packets, or zero.
INLINE __u32 fallback_of(__u64 hash, __u32 place)
{
	__u32 key = place << 30 | (hash & settings.bucket_mask);
	struct fallback *f = trie_find(&fallbacks, key);
	return f && bpf_ktime_get_boot_ns() < f->until && f->owner == route_peer(bucket_route(hash)) ? f->holder : 0;
}

INLINE bool is_fallback(__u32 mark) { return mark - MARK_FALLBACK < MAX_FALLBACKS; }

// send_fallback takes a spun-off packet. With epoch zero, only a flow's own route lets it in.
INLINE int send_fallback(struct __sk_buff *skb)
{
	struct flow flow = {};
	struct tcp_header tcp = {};
	struct tunnel t;

	__u32 place = skb->mark - MARK_FALLBACK;
	skb->mark = 0;
	// Only the owner knows who is to answer a SYN.
	if (parse_inbound(skb, ETH_HLEN, skb->protocol, &flow, &tcp) != STEERED || tcp.flags & TCP_SYN)
		return DROP;
	__u64 hash = flow_hash(&flow);
	__u32 holder = fallback_of(hash, place);
	if (place + 1 < MAX_FALLBACKS && fallback_of(hash, place + 1))
		spin_off(skb, MARK_FALLBACK + place + 1);
	if (!holder || !encapsulate(skb, &t, hash))
		return DROP;
	t.hops = 1; // it keeps no lease alive
	if (!address_to(skb, &t, holder, 0, SLOT_COPY, hash, NEXT_NONE))
		return DROP;
	return holder == settings.addr ? PASS : send_out(t.ip.daddr);
}
