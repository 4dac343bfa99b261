// When two gateways have an open socket for one tuple, the one that hears from the client
// is its own (core/handoff/failover_rivals.go). So the gate counts what fits a socket that the agent has asked about.
#pragma once

#include "../handshake/handshake.h"
#include "successor.h"

// How far a segment of this connection may lie from the socket's numbers.
#define ACK_LAG (1 << 20)
#define ACK_LEAD (1 << 16) // TCP counts a packet as sent only afterwards, and a near client's ACK may come first
#define SEQ_SPREAD (1 << 26)

struct hearing {
	__u32 count; // from a random start; always odd
	__u32 keepalive_due;
};

struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, struct hearing);
} hearings SEC(".maps");

INLINE bool may_have_rival(route_t route, bool by_flow) { return by_flow || has_holder(route); }

// note_hearing takes a segment for a connected socket, and reports whether it may be of that connection.
INLINE bool note_hearing(struct __sk_buff *skb, const struct flow *f, __be16 type, const struct tcp_header *tcp)
{
	struct bpf_sock *sk = tcp->flags & (TCP_ACK | TCP_RST) ? find_socket(skb, f, type) : NULL;
	if (!sk)
		return true;
	struct bpf_tcp_sock *tp = bpf_tcp_sock(sk);
	bool fits = !tp || bpf_ntohl(tcp->seq) - tp->rcv_nxt + SEQ_SPREAD < 2 * SEQ_SPREAD;
	if (tp && fits && !(tcp->flags & (TCP_SYN | TCP_RST))) {
		__u32 lag = tp->snd_nxt - bpf_ntohl(tcp->ack), in_flight = tp->snd_nxt - tp->snd_una;
		struct hearing *h = bpf_sk_storage_get(&hearings, sk, 0, 0);
		fits = lag + ACK_LEAD <= in_flight + ACK_LAG + ACK_LEAD;
		if (h && lag <= in_flight) // which is too hard to guess
			__sync_fetch_and_add(&h->count, 2);
	}
	bpf_sk_release(sk);
	return fits;
}

// make_due_keepalive takes a socket's bare acknowledgement, and moves it a byte back, so that the client answers.
INLINE void make_due_keepalive(struct __sk_buff *skb, const struct tcp_header *tcp)
{
	struct bpf_sock *sk = skb->sk;
	struct network n = {};
	struct hearing *h = sk && (sk = bpf_sk_fullsock(sk)) ? bpf_sk_storage_get(&hearings, sk, 0, 0) : NULL;
	if (!h || !h->keepalive_due || !read_network(skb, ETH_HLEN, skb->protocol, &n))
		return;
	h->keepalive_due = 0;
	__be32 seq = bpf_htonl(bpf_ntohl(tcp->seq) - 1);
	if (!bpf_skb_store_bytes(skb, n.payload + __builtin_offsetof(struct tcp_header, seq), &seq, sizeof(seq), 0))
		bpf_l4_csum_replace(skb, n.payload + __builtin_offsetof(struct tcp_header, checksum), tcp->seq, seq, sizeof(seq));
}

// gate_hearing is attached to nothing. The agent runs it on a frame that holds a flow, and a word that says whether
// a keepalive is due and gets the count. It needs no descriptor, and not the lock that a worker can keep.
SEC("tc")
int gate_hearing(struct __sk_buff *skb)
{
	struct flow f = {};
	__u64 word = 0;
	if (bpf_skb_load_bytes(skb, ETH_HLEN, &f, sizeof(f)) || bpf_skb_load_bytes(skb, ETH_HLEN + sizeof(f), &word, sizeof(word)))
		return DROP;
	struct hearing first = {.count = bpf_get_prandom_u32() | 1};
	struct bpf_sock *sk = find_socket(skb, &f, is_mapped(&f.service) ? ETH_IPV4 : ETH_IPV6);
	struct hearing *h = sk && is_connected(sk->state) ? bpf_sk_storage_get(&hearings, sk, &first, BPF_SK_STORAGE_GET_F_CREATE) : NULL;
	if (h && word)
		h->keepalive_due = 1;
	word = h ? h->count : 0;
	if (sk)
		bpf_sk_release(sk);
	bpf_skb_store_bytes(skb, ETH_HLEN + sizeof(f), &word, sizeof(word), 0);
	return DROP;
}
