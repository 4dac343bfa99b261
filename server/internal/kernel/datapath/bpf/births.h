// When two gateways have a socket for one tuple, the newer is the client's (births.go). So each
// connection's socket is given its time of birth. That needs no agent, and nothing can overwrite it.
#pragma once

#include "half_open.h"

#define MARK_FINISHED 0x524c5920

// On CLOCK_MONOTONIC.
struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, __u64);
} socket_births SEC(".maps");

#define GREETINGS (1 << 16)

// When a SYN-ACK was first sent, by its flow's hash and its sequence number. A later one may take the place.
struct greeting {
	__u64 tag;
	__u64 time; // since boot
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, GREETINGS);
	__type(key, __u32);
	__type(value, struct greeting);
} greetings SEC(".maps");

INLINE struct greeting *greeting_place(__u64 tag)
{
	__u32 index = (tag >> 32 ^ tag) & (GREETINGS - 1);
	return bpf_map_lookup_elem(&greetings, &index);
}

// note_greeting passes over a repeat, which its client may never have heard.
INLINE void note_greeting(__u64 hash, const struct tcp_header *syn_ack)
{
	__u64 tag = hash ^ (__u32)(bpf_ntohl(syn_ack->seq) + 1);
	struct greeting *g = greeting_place(tag);
	if (g && READ_ONCE(g->tag) != tag)
		*g = (struct greeting){tag, bpf_ktime_get_boot_ns()};
}

// greeted_at returns the time of the SYN-ACK that tcp acknowledges, or else of the flow's last SYN, or else zero.
INLINE __u64 greeted_at(__u64 hash, const struct tcp_header *tcp)
{
	__u64 tag = hash ^ bpf_ntohl(tcp->ack);
	struct greeting *g = greeting_place(tag);
	if (g && READ_ONCE(g->tag) == tag)
		return READ_ONCE(g->time);
	struct syn *s = syn_place(hash);
	return s && s->tag == (__u32)hash ? READ_ONCE(s->time) : 0;
}

INLINE bool may_finish_handshake(const struct tcp_header *tcp, __u32 state)
{
	return (tcp->flags & (TCP_SYN | TCP_RST | TCP_ACK)) == TCP_ACK && (state == BPF_TCP_NEW_SYN_RECV || state == BPF_TCP_LISTEN);
}

// note_birth takes a clone of such a segment, which is queued behind its original. It reports whether there is a connection now.
INLINE bool note_birth(struct __sk_buff *skb, const struct flow *f, __be16 type, __u64 hash, const struct tcp_header *tcp)
{
	// Not from now: a machine that was paused wakes to old packets.
	__u64 asked = greeted_at(hash, tcp);
	__u64 born = bpf_ktime_get_ns() - (asked ? bpf_ktime_get_boot_ns() - asked : 0);

	struct bpf_sock *sk = find_socket(skb, f, type);
	if (!sk)
		return false;
	bool connected = is_connected(sk->state);
	if (connected)
		bpf_sk_storage_get(&socket_births, sk, &born, BPF_SK_STORAGE_GET_F_CREATE);
	bpf_sk_release(sk);
	return connected;
}

// gate_birth is attached to nothing. The agent runs it on a frame that holds a flow, and then the answer.
// Unlike any other way to ask a socket, it needs no descriptor, and not the lock that a worker can keep.
SEC("tc")
int gate_birth(struct __sk_buff *skb)
{
	struct flow f = {};
	if (bpf_skb_load_bytes(skb, ETH_HLEN, &f, sizeof(f)))
		return DROP;
	struct bpf_sock *sk = find_socket(skb, &f, is_mapped(&f.service) ? ETH_IPV4 : ETH_IPV6);
	if (!sk)
		return DROP;
	__u64 *noted = bpf_sk_storage_get(&socket_births, sk, 0, 0), born = noted ? *noted : 0;
	bpf_sk_release(sk);
	bpf_skb_store_bytes(skb, ETH_HLEN + sizeof(f), &born, sizeof(born), 0);
	return DROP;
}
