// Once an urgent byte has been read, the kernel tells nobody where it was. So the gate notes that: see repair/urgent_early.go.
#pragma once

#include "probes.h"

#define TCP_URG 0x20

// Sequence numbers that are further apart than this cannot be compared.
#define URGENT_REACH (1 << 30)

struct urgent {
	__u64 received; // the socket's count of bytes, at the time, and one more
	__u32 seq; // in host order
	__u32 zero;
};

// The furthest that has come.
struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, struct urgent);
} urgent_bytes SEC(".maps");

// is_peers checks both of a segment's numbers, since the agent may repeat its mark.
INLINE bool is_peers(const struct bpf_tcp_sock *tp, const struct tcp_header *in)
{
	return bpf_ntohl(in->seq) - tp->rcv_nxt < URGENT_REACH && tp->snd_nxt - bpf_ntohl(in->ack) <= tp->snd_nxt - tp->snd_una + 0xffff;
}

INLINE void note_urgent(struct __sk_buff *skb, const struct flow *flow, __be16 type, const struct tcp_header *in)
{
	struct bpf_sock *sk = in->flags & TCP_URG && in->urgent ? find_socket(skb, flow, type) : NULL;
	if (!sk)
		return;
	struct bpf_tcp_sock *tp = bpf_tcp_sock(sk);
	if (tp && is_connected(sk->state) && is_peers(tp, in)) {
		struct urgent now = {tp->bytes_received + 1, bpf_ntohl(in->seq) + bpf_ntohs(in->urgent) - 1};
		struct urgent *was = bpf_sk_storage_get(&urgent_bytes, sk, 0, BPF_SK_STORAGE_GET_F_CREATE);
		if (was && (!was->received || now.received - was->received >= URGENT_REACH || (__s32)(now.seq - was->seq) > 0))
			*was = now;
	}
	bpf_sk_release(sk);
}
