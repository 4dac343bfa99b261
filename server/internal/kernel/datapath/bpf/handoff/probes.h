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

#include "../failover/successor.h"
#include "../liveness/lease.h"
#include "../packet/segment.h"

struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, __be32); // the acknowledgement number
} shut_windows SEC(".maps");

// note_window may find no memory. It tries again with the answer to each probe.
INLINE void note_window(struct __sk_buff *skb, const struct flow *flow, __be16 type, const struct tcp_header *in)
{
	struct bpf_sock *sk = !in->window && (in->flags & (TCP_ACK | TCP_RST)) == TCP_ACK ? find_socket(skb, flow, type) : NULL;
	if (!sk)
		return;
	__be32 *edge = is_connected(sk->state) ? bpf_sk_storage_get(&shut_windows, sk, 0, BPF_SK_STORAGE_GET_F_CREATE) : NULL;
	if (edge)
		*edge = in->ack;
	bpf_sk_release(sk);
}

// is_window_probe is for a bare acknowledgement. A probe's number is at or just below the window's edge.
INLINE bool is_window_probe(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *out)
{
	struct bpf_sock *sk = find_socket(skb, flow, skb->protocol); // one that the gate has kept or cloned names none
	if (!sk)
		return false;
	__be32 *edge = bpf_sk_storage_get(&shut_windows, sk, 0, 0);
	bool is_at_edge = edge && bpf_ntohl(*edge) - bpf_ntohl(out->seq) <= 1;
	bpf_sk_release(sk);
	return is_at_edge;
}

INLINE bool may_be_keepalive(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *out, bool has_data)
{
	return out->flags == TCP_ACK && !has_data && !is_window_probe(skb, flow, out);
}

// A probe that finds the lease lapsed asks for one, which lapses again before the next probe.
// So the gate keeps the probes, and sends them when the echo comes. There may be many, since their timers fire together.
struct kept_probe {
	struct flow flow;
	struct header header;
	__u64 until; // since boot
};

struct {
	__uint(type, BPF_MAP_TYPE_QUEUE);
	__uint(max_entries, 1 << 13);
	__type(value, struct kept_probe);
} kept_probes SEC(".maps");

#define PROBE_KEPT_FOR 1000000000ULL

INLINE void keep_probe(struct __sk_buff *skb, const struct flow *flow)
{
	struct kept_probe kept = {.flow = *flow, .until = bpf_ktime_get_boot_ns() + PROBE_KEPT_FOR};
	if (read_header(skb, &kept.header))
		bpf_map_push_elem(&kept_probes, &kept, BPF_EXIST);
}

// send_kept_probe uses up an echo. A clone of it comes back for the next probe.
// Not every echo gives a lease. Without one the probe would be kept again, and the clones would never end.
STEP send_kept_probe(struct __sk_buff *skb)
{
	struct kept_probe kept = {};
	struct lease *l = own_lease();
	if (!l || bpf_ktime_get_boot_ns() >= READ_ONCE(l->until) || bpf_map_pop_elem(&kept_probes, &kept))
		return DROP;
	spin_off(skb, MARK_PROBE);
	return bpf_ktime_get_boot_ns() < kept.until ? send_segment(skb, &kept.flow, &kept.header) : DROP;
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

// send_uncounted sends a clone, and tells TCP that the keepalive was refused. An answer still counts.
INLINE int send_uncounted(struct __sk_buff *skb)
{
	skb->mark = MARK_UNCOUNTED;
	bpf_clone_redirect(skb, settings.link, 0);
	return DROP;
}
