// A client cannot answer what the gate keeps in, and two of TCP's timers would end its connection for that.
// So the gate stands in for it, with a segment that acknowledges nothing new:
//
//   - Only an answer stops the count of window probes, of which tcp_retries2 are allowed. It says that the window is still shut.
//   - An option that TCP does not know calls timeouts.h. If the window is open, TCP then drops the segment as old.
#pragma once

#include <linux/if_packet.h>

#include "../handoff/probes.h"
#include "../liveness/lease.h"
#include "../packet/delivered.h"
#include "waits.h"

#define EXPERIMENTAL_OPTION bpf_htonl(253u << 24 | 12 << 16)

// sender_of is null for a segment that no established connection has just sent.
INLINE struct bpf_sock *sender_of(struct __sk_buff *skb)
{
	struct bpf_sock *sk = skb->sk;
	return sk && (sk = bpf_sk_fullsock(sk)) && bpf_tcp_sock(sk) && sk->state != BPF_TCP_SYN_SENT && sk->state != BPF_TCP_SYN_RECV ? sk : NULL;
}

// answer_window_probe takes a segment that is kept in. It is not inlined, so that the verifier goes through it only once.
// Data probes a window that has shrunk. A plain ACK is not answered, or each might draw another.
__noinline int answer_window_probe(struct __sk_buff *skb, __be32 seq, __u32 has_data)
{
	struct bpf_sock *sk = sender_of(skb);
	__be32 *edge = sk ? bpf_sk_storage_get(&shut_windows, sk, 0, 0) : NULL;
	if (edge && bpf_ntohl(*edge) - bpf_ntohl(seq) == !has_data)
		spin_off(skb, MARK_STILL_SHUT);
	return 0;
}

// With no daemon, a lease lapses whenever a gateway is idle, and is back in a round trip. That must not put a timeout off.
#define BRIEF_LAPSE (100 * MILLISECOND)

struct lapse {
	__u64 of; // the end of the lease
	__u64 since; // when it first kept a segment in
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct lapse);
} lapse SEC(".maps");

INLINE bool lapse_lasts(__u64 now)
{
	__u32 only = 0;
	struct lapse *last = bpf_map_lookup_elem(&lapse, &only);
	struct lease *l = own_lease();
	if (!last || !l)
		return false;
	__u64 until = READ_ONCE(l->until);
	if (READ_ONCE(last->of) != until) {
		last->since = now;
		last->of = until;
	}
	// If it was heartbeats that stopped, that is no idleness.
	return now > READ_ONCE(last->since) + BRIEF_LAPSE || last_time(HEARTBEAT_CAME) + 2 * LEASE > until;
}

// note_wait takes a segment that is kept in for want of a lease. It reports whether that may last.
__noinline int note_wait(struct __sk_buff *skb)
{
	__u64 now = bpf_ktime_get_boot_ns();
	if (!lapse_lasts(now))
		return false;
	struct bpf_sock *sk = sender_of(skb);
	struct lease_wait *w = sk ? bpf_sk_storage_get(&lease_waits, sk, 0, BPF_SK_STORAGE_GET_F_CREATE) : NULL;
	if (!w)
		return true;
	if (READ_ONCE(w->suspended)) {
		w->kept = now;
	} else if (now > READ_ONCE(w->kept) + BRIEF_LAPSE) { // or this may be the socket's answer to the last
		w->kept = now;
		spin_off(skb, MARK_WAIT);
	}
	return true;
}

// stand_in turns a clone of an outgoing segment into its client's answer.
STEP stand_in(struct __sk_buff *skb, __u32 mark)
{
	struct flow f = {};
	struct tcp_header out = {};
	bool has_data = false;
	if (parse_outbound(skb, ETH_HLEN, &f, &out, &has_data) != STEERED)
		return DROP;
	struct bpf_sock *sk = find_socket(skb, &f, skb->protocol);
	if (!sk)
		return DROP;
	struct bpf_tcp_sock *tcp = bpf_tcp_sock(sk);
	bool is_there = tcp && is_connected(sk->state); // a listener would reset the client
	__u32 acknowledged = tcp ? tcp->snd_una : 0;
	bpf_sk_release(sk);

	struct header h = {
		.tcp = {
			.src = f.client_port, .dst = f.service_port, .seq = out.ack, .offset = sizeof(h) / 4 << 4, .flags = TCP_ACK,
			.ack = bpf_htonl(mark == MARK_WAIT ? acknowledged - 1 : bpf_ntohl(out.seq) + !has_data),
		},
		.timestamps = {EXPERIMENTAL_OPTION},
	};
	struct flow back = {.client = f.service, .service = f.client};
	bool is_v4 = is_mapped(&f.service);
	__u32 at = ETH_HLEN + network_length(is_v4);
	if (!is_there || bpf_skb_change_tail(skb, at + sizeof(h), 0) || bpf_skb_change_type(skb, PACKET_HOST) ||
	    !write_network(skb, ETH_HLEN, &back, is_v4, sizeof(h)) || !write_header(skb, at, &back, &h, sizeof(h)))
		return DROP;
	mark_delivered(skb, flow_hash(&f) & settings.bucket_mask);
	return PASS;
}
