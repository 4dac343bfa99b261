// A firewall may let nothing reach a VIP but its services. So each question of standing.h also goes
// where a client's packet last went; only the port, until one has come over IPv4, as a reset, which nobody answers.
#pragma once

#include <linux/if_packet.h>

#include "standing.h"

// It is a WHO_SERVES whose first bytes are a TCP header.
union tcp_question {
	struct signal signal;
	struct {
		struct iphdr ip;
		struct tcp_header tcp; // its acknowledgement is the signal's kind
		__u64 sure;
	};
};

union service {
	struct {
		__be32 vip;
		__be16 port;
	};
	__u64 word;
};

// A front that gets back only its share of its own questions is unsure now and then, for a moment.
#define STAYS_SURE (3 * ROUTED_FOR)

struct asking {
	__u64 service; // where a client's packet last went
	__u64 sure_until;
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct asking);
} asking SEC(".maps");

INLINE struct asking *own_asking(void)
{
	__u32 only = 0;
	return bpf_map_lookup_elem(&asking, &only);
}

INLINE void note_service(const struct flow *f)
{
	struct asking *last = own_asking();
	union service s = {.word = 0};
	if (!last || is_egress(&f->service))
		return;
	union service before = {.word = READ_ONCE(last->service)};
	s.vip = is_mapped(&f->service) ? f->service.word[3] : 0;
	s.port = f->service_port;
	if (s.vip || !before.vip)
		last->service = s.word;
}

// send_tcp_question takes a spun-off clone. What is left of it is the link's padding.
STEP send_tcp_question(struct __sk_buff *skb)
{
	struct standing *own = own_standing();
	struct asking *last = own_asking();
	union service to = {.word = last ? READ_ONCE(last->service) : 0};
	skb->mark = 0;
	__u64 router_and_vip = own ? READ_ONCE(own->router_and_vip) : 0;
	if (!last || !router_and_vip)
		return DROP;
	if (!to.vip) {
		to.vip = bpf_htonl((__u32)router_and_vip);
		to.port = bpf_htons(TUNNEL_PORT);
	}

	union tcp_question q = {.signal = {
		.ip = {
			.version = 4, .ihl = 5, .tot_len = bpf_htons(sizeof(q)), .frag_off = bpf_htons(IP_DONT_FRAGMENT),
			.ttl = TUNNEL_TTL, .protocol = IPPROTO_TCP, .saddr = bpf_htonl(settings.addr), .daddr = to.vip,
		},
		.kind = WHO_SERVES,
	}};
	__u64 now = bpf_ktime_get_boot_ns();
	if (is_sure())
		last->sure_until = now + STAYS_SURE;
	q.sure = now < READ_ONCE(last->sure_until);
	q.signal.tag = signal_tag(&q.signal);
	q.tcp.src = bpf_htons(0xc000 | bpf_get_prandom_u32());
	q.tcp.dst = to.port;
	q.tcp.offset = sizeof(q.tcp) / 4 << 4;
	q.tcp.flags = TCP_RST;
	const __u32 length = sizeof(q) - sizeof(q.ip);
	q.tcp.checksum = folded(bpf_csum_diff(NULL, 0, &q.ip.saddr, 2 * sizeof(to.vip) + length, bpf_htons(IPPROTO_TCP + length)));
	q.ip.check = folded(bpf_csum_diff(NULL, 0, (__be32 *)&q.ip, sizeof(q.ip), 0));
	return bpf_skb_store_bytes(skb, ETH_HLEN, &q, sizeof(q), BPF_F_RECOMPUTE_CSUM) ? DROP : send_by_router(router_and_vip >> 32);
}

// take_tcp_question reports whether the frame is one. A death need not wait for an asker that is unsure, since that gives no lease by itself.
__noinline int take_tcp_question(struct __sk_buff *skb)
{
	union tcp_question q = {};
	if (skb->protocol != ETH_IPV4 || skb->pkt_type != PACKET_HOST || bpf_skb_load_bytes(skb, ETH_HLEN, &q, sizeof(q)) ||
	    q.ip.protocol != IPPROTO_TCP || q.signal.kind != WHO_SERVES)
		return false;
	q.signal.who_serves.zero = 0;
	if (!is_authentic(&q.signal))
		return false;
	if (q.sure)
		hear_question(&q.signal);
	else
		note_routed(bpf_ktime_get_boot_ns());
	return true;
}
