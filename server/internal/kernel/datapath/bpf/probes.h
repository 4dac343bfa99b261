// TCP sends the same bare acknowledgement as a keepalive and as a window probe, and a
// fence must treat them in opposite ways, or the connection ends by its own timers:
//
//	          if it vanishes            if it is refused
//	keepalive counts as unanswered      is tried again, and not counted
//	probe     backs off for minutes     gives up after 7.5 s
//
// So the gate notes where each client's window was last seen to be shut. The agent adds
// those of the connections that move here.
#pragma once

#include "segment.h"

struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 16);
	__type(key, struct flow);
	__type(value, __be32); // the acknowledgement number
} shut_windows SEC(".maps");

INLINE void note_window(const struct flow *flow, const struct tcp_header *in)
{
	__be32 ack = in->ack;
	if (!in->window && (in->flags & (TCP_ACK | TCP_RST)) == TCP_ACK)
		bpf_map_update_elem(&shut_windows, flow, &ack, BPF_ANY);
}

// is_window_probe is for a bare acknowledgement. A probe's number is at or just below the window's edge.
INLINE bool is_window_probe(const struct flow *flow, const struct tcp_header *out)
{
	__be32 *edge = bpf_map_lookup_elem(&shut_windows, flow);
	return edge && bpf_ntohl(*edge) - bpf_ntohl(out->seq) <= 1;
}

INLINE bool may_be_keepalive(const struct flow *flow, const struct tcp_header *out, bool has_data)
{
	return out->flags == TCP_ACK && !has_data && !is_window_probe(flow, out);
}

// A probe that finds the lease lapsed asks for one, which lapses again before the next probe.
// So the gate keeps the probe, and sends it when the echo comes.
struct kept_probe {
	struct segment segment;
	__u64 until; // since boot
	struct bpf_spin_lock lock;
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct kept_probe);
} kept_probe SEC(".maps");

#define PROBE_KEPT_FOR 1000000000ULL

INLINE void keep_probe(const struct flow *flow, const struct tcp_header *out)
{
	__u32 only = 0;
	__u64 until = bpf_ktime_get_boot_ns() + PROBE_KEPT_FOR;
	struct kept_probe *kept = bpf_map_lookup_elem(&kept_probe, &only);
	if (!kept)
		return;
	bpf_spin_lock(&kept->lock);
	kept->segment = (struct segment){*flow, out->seq, out->ack, out->window};
	kept->until = until;
	bpf_spin_unlock(&kept->lock);
}

// send_kept_probe uses up an echo that has renewed the lease.
INLINE int send_kept_probe(struct __sk_buff *skb)
{
	__u32 only = 0;
	struct kept_probe *kept = bpf_map_lookup_elem(&kept_probe, &only);
	if (!kept)
		return DROP;
	bpf_spin_lock(&kept->lock);
	struct segment probe = kept->segment;
	__u64 until = kept->until;
	kept->until = 0;
	bpf_spin_unlock(&kept->lock);
	return bpf_ktime_get_boot_ns() < until ? send_segment(skb, &probe) : DROP;
}

// A retransmission that is refused is tried again in half a second, for as long as a lost one would be,
// so it finds the lease that it asked for. One that vanished would back off until it always came too late.
// With nothing in flight, TCP treats unsent data like a window probe.
INLINE bool has_data_in_flight(struct __sk_buff *skb)
{
	struct bpf_sock *sk = skb->sk;
	if (!sk || !(sk = bpf_sk_fullsock(sk)))
		return false;
	struct bpf_tcp_sock *tcp = bpf_tcp_sock(sk);
	return tcp && tcp->packets_out;
}

#define MARK_UNCOUNTED 0x524c5903

// send_uncounted sends a clone, and tells TCP that the keepalive was refused. An answer still counts.
INLINE int send_uncounted(struct __sk_buff *skb)
{
	skb->mark = MARK_UNCOUNTED;
	bpf_clone_redirect(skb, settings.link, 0);
	return DROP;
}
