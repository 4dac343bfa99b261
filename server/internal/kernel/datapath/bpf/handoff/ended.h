// A client that missed the last acknowledgement repeats its FIN until it has one. A TIME_WAIT cannot move, so the
// gate notes what each closed socket last sent. Agents pass that on, and the gate of the bucket's owner repeats it.
// It does so only for a segment that bears that connection's numbers, so it holds up no reset that another is owed.
#pragma once

#include "../packet/segment.h"

// steering.LastAck
struct last_ack {
	__u32 seq, ack, clock; // in host order
	__u32 zero; // but for ASKED
	__u64 time; // on CLOCK_MONOTONIC: when it was sent, or in ended, when that is over
};

// By the flow's hash. The agent reads each as soon as it sees the socket's TIME_WAIT.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 16);
	__type(key, __u64);
	__type(value, struct last_ack);
} last_sent SEC(".maps");

// By steering.EndedKey.
TRIE(struct flow, struct last_ack, 1 << 20) ended SEC(".maps");

// One word: till then, some that have ended are missing from that.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u64);
} ended_overflow SEC(".maps");

// A late segment may lag this far behind the end of either stream.
#define LAST_FLIGHT_BITS 20
#define LAST_FLIGHT (1 << LAST_FLIGHT_BITS)

// read_stamp takes the TCP header at an offset. It returns zero if that has no timestamps first, as RFC 7323 suggests.
INLINE __be32 read_stamp(struct __sk_buff *skb, __u32 at, const struct tcp_header *tcp)
{
	__be32 words[2] = {};
	if ((tcp->offset >> 4) * 4 < sizeof(struct header) || bpf_skb_load_bytes(skb, at + sizeof(*tcp), words, sizeof(words)))
		return 0;
	return words[0] == TIMESTAMPS_FIRST ? words[1] : 0;
}

INLINE bool has_sent_fin_first(__u32 state) { return state == BPF_TCP_FIN_WAIT1 || state == BPF_TCP_FIN_WAIT2 || state == BPF_TCP_CLOSING; }

// note_last_sent takes an outgoing segment, before any fence.
INLINE void note_last_sent(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *tcp)
{
	struct bpf_sock *sk = skb->sk;
	struct network n = {};
	if (!sk || !has_sent_fin_first(sk->state) || !read_network(skb, ETH_HLEN, skb->protocol, &n))
		return;
	struct bpf_tcp_sock *tp = (sk = bpf_sk_fullsock(sk)) ? bpf_tcp_sock(sk) : NULL;
	__u32 end = bpf_ntohl(tcp->seq) + data_length(&n, tcp) + (tcp->flags & TCP_FIN);
	struct last_ack last = {
		.seq = tp && (__s32)(tp->snd_nxt - end) > 0 ? tp->snd_nxt : end, // it may be a retransmission, or a probe
		.ack = bpf_ntohl(tcp->ack),
		.clock = bpf_ntohl(read_stamp(skb, n.payload, tcp)),
		.time = bpf_ktime_get_ns(),
	};
	__u64 hash = flow_hash(flow);
	bpf_map_update_elem(&last_sent, &hash, &last, BPF_ANY);
}

// The agent puts this in place of a note that has been pushed out, and pokes the TIME_WAIT.
#define ASKED 1
#define ASKED_FOR 1000000000ULL

// takes_asked takes a bare segment that no connection has sent, and reports whether it is the answer. That is a reset if the TIME_WAIT has gone.
INLINE bool takes_asked(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *tcp)
{
	struct network n = {};
	__u64 hash = flow_hash(flow), now = bpf_ktime_get_ns();
	struct last_ack *last = bpf_map_lookup_elem(&last_sent, &hash);
	if (!last || last->zero != ASKED || now > last->time + ASKED_FOR || !read_network(skb, ETH_HLEN, skb->protocol, &n))
		return false;
	if (tcp->flags == TCP_ACK)
		*last = (struct last_ack){bpf_ntohl(tcp->seq), bpf_ntohl(tcp->ack), bpf_ntohl(read_stamp(skb, n.payload, tcp)), .time = now};
	last->zero = 0;
	return true;
}

INLINE struct last_ack *find_ended(struct flow *flow, __u32 near)
{
	flow->zero = near;
	struct last_ack *last = trie_find(&ended, *flow);
	flow->zero = 0;
	return last && bpf_ktime_get_ns() < last->time ? last : NULL;
}

// ended_at returns the ended connection, if any, of whose stream a client acknowledges the end or nearly that.
INLINE struct last_ack *ended_at(struct flow *flow, __u32 ack)
{
	struct last_ack *last = find_ended(flow, (ack >> LAST_FLIGHT_BITS) + 1) ?: find_ended(flow, ((ack + LAST_FLIGHT) >> LAST_FLIGHT_BITS) + 1);
	return last && last->seq - ack < LAST_FLIGHT ? last : NULL;
}

// may_have_ended is for a reset. An ended connection whose numbers are not known could be owed silence.
INLINE bool may_have_ended(struct flow *flow)
{
	__u32 only = 0;
	__u64 *overflow = bpf_map_lookup_elem(&ended_overflow, &only);
	return (overflow && bpf_ktime_get_ns() < *overflow) || find_ended(flow, 0);
}

enum lateness { NOT_LATE, LATE, LATE_AND_OWED };

// judge_late takes a tunnelled segment, and fills in the answer if it is owed one.
INLINE enum lateness judge_late(struct __sk_buff *skb, __be16 type, struct flow *flow, const struct tcp_header *tcp, struct header *answer)
{
	struct network n = {};
	if ((tcp->flags & (TCP_SYN | TCP_RST | TCP_ACK)) != TCP_ACK || !read_network(skb, INNER_OFFSET, type, &n))
		return NOT_LATE;
	__u32 fin = tcp->flags & TCP_FIN, data = data_length(&n, tcp), ack = bpf_ntohl(tcp->ack), end = bpf_ntohl(tcp->seq) + data + fin;
	struct last_ack *last = ended_at(flow, ack);
	if (!last) {
		last = find_ended(flow, 0);
		if (!last || !fin || end != last->ack) // with half the numbers, only that very FIN will do
			return NOT_LATE;
	}
	// The socket may have been waiting for this FIN. More data would draw a reset from it too.
	__u32 received = fin && !data && end == last->ack + 1 ? end : last->ack;
	if (!fin && !data && end == last->ack + 1)
		return LATE; // it follows such a FIN
	if (received - end >= LAST_FLIGHT)
		return NOT_LATE;
	if ((!fin && !data) || (last->seq && last->seq != ack))
		return LATE;
	// The old window is not known, and its edge must not fall.
	answer->tcp = (struct tcp_header){.src = tcp->dst, .dst = tcp->src, .seq = tcp->ack, .ack = bpf_htonl(received), .flags = TCP_ACK, .window = 0xffff};
	if (last->clock) {
		answer->timestamps[0] = TIMESTAMPS_FIRST;
		answer->timestamps[1] = bpf_htonl(last->clock);
		answer->timestamps[2] = read_stamp(skb, n.payload, tcp);
	}
	answer->tcp.offset = header_length(answer) / 4 << 4;
	return LATE_AND_OWED;
}
