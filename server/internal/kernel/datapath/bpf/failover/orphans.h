// Only a successor resets a dead gateway's clients, and a drained gateway is never one. So while no gateway
// is left that could be, the front notes who sends, and its daemon has it reset those whose gateway has died.
#pragma once

#include "../liveness/signal.h"
#include "../packet/segment.h"

struct orphan {
	__u32 ack;
	__u32 holder;
	__u8 macs[2][ETH_ALEN]; // of its frame, since a front may have no route to clients
};

// The daemon empties this.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 17);
	__type(key, struct flow);
	__type(value, struct orphan);
} orphans SEC(".maps");

// One word: until when to note them, since boot. It lapses, since the daemon may stop.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u64);
} noting_orphans SEC(".maps");

struct due_reset {
	struct flow flow;
	struct orphan orphan;
};

struct {
	__uint(type, BPF_MAP_TYPE_QUEUE);
	__uint(max_entries, 1 << 10);
	__type(value, struct due_reset);
} due_resets SEC(".maps");

INLINE void note_orphan(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *tcp, route_t route)
{
	__u32 only = 0;
	__u64 *until = bpf_map_lookup_elem(&noting_orphans, &only);
	if (!until || !*until || bpf_ktime_get_boot_ns() > *until || (tcp->flags & (TCP_ACK | TCP_RST)) != TCP_ACK)
		return;
	struct orphan o = {.ack = bpf_ntohl(tcp->ack), .holder = route_peer(route)};
	if (!bpf_skb_load_bytes(skb, 0, o.macs, sizeof(o.macs)))
		bpf_map_update_elem(&orphans, flow, &o, BPF_ANY);
}

// reset_orphan uses up a signal from this front's own daemon.
STEP reset_orphan(struct __sk_buff *skb)
{
	struct due_reset r = {};
	if (bpf_map_pop_elem(&due_resets, &r))
		return DROP;
	struct header h = {.tcp = {
		.src = r.flow.service_port, .dst = r.flow.client_port, .seq = bpf_htonl(r.orphan.ack), .offset = sizeof(h.tcp) / 4 << 4, .flags = TCP_RST,
	}};
	if (!make_segment(skb, &r.flow, &h) || bpf_skb_store_bytes(skb, 0, r.orphan.macs[1], ETH_ALEN, 0) ||
	    bpf_skb_store_bytes(skb, ETH_ALEN, r.orphan.macs[0], ETH_ALEN, 0))
		return DROP;
	return bpf_redirect(settings.link, 0);
}
