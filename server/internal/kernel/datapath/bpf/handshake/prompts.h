// A repeat that is kept in (half_open.h) may be a half-open socket's last, or the next may be two minutes away. So as the
// doubt ends, the gate sends that client a keepalive. One that took the SYN-ACK answers, which finishes its handshake,
// or draws a reset if the socket has expired. Any other ignores it.
#pragma once

#include "half_open.h"
#include "../handoff/ended.h"
#include "../handoff/probes.h"

#define HOMECOMING (60000 * MILLISECOND) // by then a successor has given the bucket back, if it is going to
#define TIMESTAMPS_IN_SYN_ACK (sizeof(struct tcp_header) + 4) // Linux puts them after the MSS

struct prompt {
	struct flow flow;
	struct header header;
	__u64 first_try, last_try; // since boot
};

struct {
	__uint(type, BPF_MAP_TYPE_QUEUE);
	__uint(max_entries, 1 << 12);
	__type(value, struct prompt);
} prompts SEC(".maps");

// keep_prompt takes such a repeat. Its sequence number is a keepalive's.
STEP keep_prompt(struct __sk_buff *skb)
{
	struct prompt p = {};
	struct network n = {};
	__be32 *stamps = p.header.timestamps;

	if (!read_network(skb, ETH_HLEN, skb->protocol, &n) || !read_header(skb, &p.header))
		return DROP;
	p.flow = flow_of(n.dst, p.header.tcp.dst, n.src, p.header.tcp.src);
	__u64 hash = flow_hash(&p.flow);
	struct syn *syn = syn_place(hash);
	if (syn && syn->tag == (__u32)hash && READ_ONCE(syn->acked))
		return DROP; // its client has spoken
	if (!bpf_skb_load_bytes(skb, n.payload + TIMESTAMPS_IN_SYN_ACK, stamps, sizeof(p.header.timestamps)) &&
	    !((stamps[0] ^ TIMESTAMPS_FIRST) & bpf_htonl(0xffff)))
		stamps[0] = TIMESTAMPS_FIRST;
	else
		stamps[0] = stamps[1] = stamps[2] = 0;
	p.header.tcp.offset = header_length(&p.header) / 4 << 4;
	bpf_map_push_elem(&prompts, &p, BPF_EXIST);
	return DROP;
}

// plan_prompt has a clone of a heartbeat come back for the next one.
INLINE void plan_prompt(struct __sk_buff *skb)
{
	struct lease *l = own_lease();
	struct prompt p = {};
	__u64 now = bpf_ktime_get_boot_ns();
	if (l && may_reset(l, now) && now < READ_ONCE(l->until) && !bpf_map_peek_elem(&prompts, &p))
		spin_off(skb, MARK_SEND_PROMPT);
}

STEP send_prompt(struct __sk_buff *skb)
{
	struct lease *l = own_lease();
	struct prompt p = {};
	__u64 now = bpf_ktime_get_boot_ns();
	if (!l || !may_reset(l, now) || bpf_map_pop_elem(&prompts, &p))
		return DROP;
	bool is_home = knows_every_tuple(bucket_route(flow_hash(&p.flow))), has_come_round = now < p.last_try + TURNS;
	p.first_try = p.first_try ?: now;
	p.last_try = now;
	if (!is_home && now < p.first_try + HOMECOMING)
		bpf_map_push_elem(&prompts, &p, BPF_EXIST);
	if (is_home || !has_come_round)
		spin_off(skb, MARK_SEND_PROMPT);

	if (!is_home || may_have_ended(&p.flow))
		return DROP;
	__u32 state = socket_state(skb, &p.flow, is_mapped(&p.flow.service) ? ETH_IPV4 : ETH_IPV6);
	return state == BPF_TCP_NEW_SYN_RECV || state == BPF_TCP_LISTEN || state == BPF_TCP_CLOSE ? send_segment(skb, &p.flow, &p.header) : DROP;
}
