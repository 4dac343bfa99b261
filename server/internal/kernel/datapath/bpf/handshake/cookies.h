// Linux has one secret for SYN cookies, so gateways that share a kernel would take each other's, and both would have
// the client. Its check is also loose enough to take a later segment of the stream for the end of a handshake.
//
// So such a gate lets its kernel see only the exact answer to a SYN-ACK that it has sent itself. It notes what may
// be taken, not what may not: a flood that pushes a note out can lose a client, but cannot give it to two gateways.
// A host with a kernel of its own needs none of this, and notes nothing.
#pragma once

#include "handshake.h"

#define ANSWER_BITS 17
#define ANSWERS_IN_A_ROW 15

// By a hash of the flow and both numbers. The oldest of a row makes room, after about two million others.
struct due_row {
	__u32 added;
	__u32 tags[ANSWERS_IN_A_ROW]; // odd until it is given up
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1 << ANSWER_BITS);
	__type(key, __u32);
	__type(value, struct due_row);
} due_answers SEC(".maps");

enum answer { UNNOTED, DUE, GIVEN_UP };

// note_answer returns what was known of a client's segment, and adds news. What is given up stays so.
// It is not inlined, so that the verifier goes through it only once.
__noinline int note_answer(__u64 hash, __be32 seq, __be32 ack, int news)
{
	const __u64 odd = 0x9e3779b97f4a7c15;
	__u64 mixed = (hash ^ ((__u64)seq << 32 | ack)) * odd;
	mixed = (mixed ^ mixed >> 32) * odd;
	__u32 index = mixed >> (64 - ANSWER_BITS), tag = mixed >> 15 | 1;
	struct due_row *row = bpf_map_lookup_elem(&due_answers, &index);
	if (!row)
		return UNNOTED;

	for (int i = 0; i < ANSWERS_IN_A_ROW; i++) {
		__u32 noted = READ_ONCE(row->tags[i]);
		if ((noted | 1) != tag)
			continue;
		if (news == GIVEN_UP)
			row->tags[i] = tag - 1;
		return noted == tag ? DUE : GIVEN_UP;
	}
	if (news != UNNOTED) {
		__u64 oldest = __sync_fetch_and_add(&row->added, 1) % ANSWERS_IN_A_ROW;
		asm volatile("" : "+r"(oldest)); // or the compiler drops a check that the verifier needs
		if (oldest < ANSWERS_IN_A_ROW)
			row->tags[oldest] = news == DUE ? tag : tag - 1;
	}
	return UNNOTED;
}

INLINE void expect_answer(__u64 hash, const struct tcp_header *syn_ack)
{
	if (settings.shares_kernel)
		note_answer(hash, syn_ack->ack, bpf_htonl(bpf_ntohl(syn_ack->seq) + 1), DUE);
}

// give_up_answer is for a segment that a holder may now take. A repeat of its SYN would draw the same cookie here.
INLINE void give_up_answer(__u64 hash, const struct tcp_header *tcp)
{
	if (settings.shares_kernel)
		note_answer(hash, tcp->seq, tcp->ack, GIVEN_UP);
}

INLINE bool is_due_answer(__u64 hash, const struct tcp_header *tcp) { return note_answer(hash, tcp->seq, tcp->ack, UNNOTED) == DUE; }

// spoil_cookie moves a tunnelled segment half-way round the sequence space. The kernel
// then answers as it would with a secret of its own, for a reset takes its number from the acknowledgement.
INLINE bool spoil_cookie(struct __sk_buff *skb, __be16 type, const struct tcp_header *tcp)
{
	struct network n = {};
	__be16 high = bpf_htons(bpf_ntohl(tcp->seq) >> 16);
	return read_network(skb, INNER_OFFSET, type, &n) &&
	       rewrite_tcp(skb, n.payload, __builtin_offsetof(struct tcp_header, seq), high, high ^ bpf_htons(0x8000));
}
