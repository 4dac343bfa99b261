// A gateway whose answers to the fleet are filtered is unheard, and may yet serve its clients.
// Then they are its only witnesses. But anybody can send what a client sends, so a successor
// believes only numbers that take the fleet's key to make, and that the holder must have told the client:
//
//	1. The successor puts a nonce, which is the time, in the question of its copies.
//	2. Ahead of its next segment, and with that one's header, the holder sends four bytes which the client has
//	   already acknowledged. Their sequence numbers end in a keyed hash of the flow, the epoch and the nonce.
//	3. The client drops each, and reports it as a duplicate (RFC 2883).
//	4. The successor finds all four in those reports. One wrong number spoils the rest.
#pragma once

#include "../packet/delivered.h"
#include "../handshake/handshake.h"
#include "lease.h"
#include "sack.h"
#include "signs.h"
#include "../packet/segment.h"
#include "../failover/successor.h"

#define CHALLENGES 4
#define CHALLENGE_BITS 12 // so far back is within any window that a firewall tracks
#define CHALLENGE_MASK ((1 << CHALLENGE_BITS) - 1)

#define ASKS 0x8000 // in a nonce
#define CHALLENGED (1 << 14)

struct challenge {
	__u32 tag; // of the flow's hash
	__u32 turn; // of 2 s, in which it was asked for
	__u64 endings; // zero once it has been sent
};

// On a holder, by a hash of the flow.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, CHALLENGED);
	__type(key, __u32);
	__type(value, struct challenge);
} challenged SEC(".maps");

struct answers {
	__u32 epoch; // of the route, so that an earlier absence does not count
	__u32 bits; // one for each challenge
};

// On a successor: the flows that have answered some of their challenges.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 14);
	__type(key, struct flow);
	__type(value, struct answers);
} witnesses SEC(".maps");

// nonce_of changes every 4.3 s.
INLINE __u16 nonce_of(__u64 time) { return time >> 32 | ASKS; }

// challenges_of is global so that the verifier goes through it only once.
__noinline __u64 challenges_of(__u64 hash, __u32 epoch, __u32 nonce, __u32 which)
{
	__u64 v[4];
	sip_start_signing(v, which);
	sip_absorb(v, hash);
	sip_absorb(v, epoch | (__u64)nonce << 32);
	return sip_finish(v, 2 * sizeof(__u64));
}

// The holder

// needs_witness spares the clients of a gateway that has simply returned, or that no front can declare dead.
INLINE bool needs_witness(void)
{
	struct news *n = own_news();
	if (!n || !READ_ONCE(n->unanswered))
		return false;
	__u64 now = bpf_ktime_get_boot_ns();
	return now < READ_ONCE(n->unanswered) + LATELY / 2 && now > READ_ONCE(n->echoed) + LATELY;
}

INLINE struct challenge *challenge_place(__u64 hash)
{
	__u32 index = hash >> 32 & (CHALLENGED - 1);
	return bpf_map_lookup_elem(&challenged, &index);
}

INLINE __u32 this_turn(void) { return bpf_ktime_get_boot_ns() >> 31; }

// read_unacknowledged finds the numbers of the first byte that a flow's connection has had no ACK for, and of the next to be sent.
INLINE bool read_unacknowledged(struct __sk_buff *skb, const struct flow *flow, __be16 type, __u32 *first, __u32 *next)
{
	struct bpf_sock *sk = find_socket(skb, flow, type);
	if (!sk)
		return false;
	struct bpf_tcp_sock *tcp = bpf_tcp_sock(sk);
	bool found = tcp && is_connected(sk->state);
	if (found) {
		*first = tcp->snd_una;
		*next = tcp->snd_nxt;
	}
	bpf_sk_release(sk);
	return found;
}

// plan_challenge is for a copy that is about to reach a connection. Its ACK must show that the client is this socket's.
INLINE void plan_challenge(struct __sk_buff *skb, const struct tunnel *t, const struct flow *flow, __be16 type, __u64 hash, __be32 ack)
{
	struct challenge *c = challenge_place(hash);
	__u32 turn = this_turn(), first = 0, next = 0;

	if (!c || READ_ONCE(c->turn) == turn || !needs_witness() || !read_unacknowledged(skb, flow, type, &first, &next) ||
	    bpf_ntohl(ack) - first > next - first)
		return;
	*c = (struct challenge){hash, turn, challenges_of(hash, bpf_ntohl(t->epoch), bpf_ntohs(t->question), SEND_KEY)};
	spin_off(skb, MARK_PROMPT);
}

// is_bare_ack takes a tunnelled segment.
INLINE bool is_bare_ack(struct __sk_buff *skb, __be16 type, const struct tcp_header *in, struct network *n)
{
	return in->flags == TCP_ACK && read_network(skb, INNER_OFFSET, type, n) && n->end == n->payload + (in->offset >> 4) * 4;
}

// prompt_socket makes a keepalive of a spun-off bare ACK, since the socket may have nothing else to send before the nonce is old.
INLINE int prompt_socket(struct __sk_buff *skb, __be16 type, const struct tcp_header *in, __u32 bucket)
{
	struct network n = {};
	__be32 seq = bpf_htonl(bpf_ntohl(in->seq) - 1);

	// With data, it would put each byte in the wrong place.
	if (!is_bare_ack(skb, type, in, &n) ||
	    bpf_skb_store_bytes(skb, n.payload + __builtin_offsetof(struct tcp_header, seq), &seq, sizeof(seq), 0) ||
	    bpf_l4_csum_replace(skb, n.payload + __builtin_offsetof(struct tcp_header, checksum), in->seq, seq, sizeof(seq)) ||
	    !decapsulate(skb, type))
		return DROP;
	mark_delivered(skb, bucket);
	return PASS;
}

INLINE bool is_challenge(__u32 mark) { return (mark & ~CHALLENGE_MASK) == MARK_CHALLENGE; }

// send_challenges is for a segment that is about to leave. Its clones meet every fence again.
INLINE void send_challenges(struct __sk_buff *skb, __u64 hash)
{
	struct challenge *c = challenge_place(hash);
	if (!c || READ_ONCE(c->tag) != (__u32)hash || this_turn() - READ_ONCE(c->turn) > 1 || !READ_ONCE(c->endings))
		return;
	__u64 endings = READ_ONCE(c->endings);
	__u32 was = skb->mark;
	c->endings = 0;
	set_sack(hash, false); // until it has answered
	for (__u32 i = 0; i < CHALLENGES; i++) {
		skb->mark = MARK_CHALLENGE | (endings >> i * CHALLENGE_BITS & CHALLENGE_MASK);
		bpf_clone_redirect(skb, settings.link, 0);
	}
	skb->mark = was;
}

// make_challenge rewrites such a clone. Its byte lies before all that is unacknowledged, so it cannot be taken for data.
INLINE bool make_challenge(struct __sk_buff *skb, const struct flow *flow)
{
	struct header h = {};
	bool is_v4 = skb->protocol == ETH_IPV4;
	__u32 ending = skb->mark, at = ETH_HLEN + network_length(is_v4), first = 0, next = 0;
	__u8 zero = 0;

	skb->mark = 0;
	if (!read_header(skb, &h) || !read_unacknowledged(skb, flow, skb->protocol, &first, &next))
		return false;
	__u32 latest = first - 2, length = header_length(&h) + 1;
	h.tcp.seq = bpf_htonl(latest - ((latest - ending) & CHALLENGE_MASK));
	return !bpf_skb_change_tail(skb, at + length, 0) && write_network(skb, ETH_HLEN, flow, is_v4, length) &&
	       write_header(skb, at, flow, &h, length) && !bpf_skb_store_bytes(skb, at + length - 1, &zero, 1, 0);
}

// The successor

#define TCP_OPTION_SACK 5

// read_duplicate finds the number of a single byte that a tunnelled segment reports as a duplicate.
INLINE bool read_duplicate(struct __sk_buff *skb, __be16 type, const struct tcp_header *in, __u32 *seq)
{
	struct network n = {};
	__u32 at = sizeof(*in);

	if ((in->flags & (TCP_ACK | TCP_RST)) != TCP_ACK || !read_network(skb, INNER_OFFSET, type, &n))
		return false;
	for (int i = 0; i < 6; i++) {
		struct {
			__u8 padding[2], kind, length;
			__be32 left, right;
		} option = {};
		if (at + 10 > (in->offset >> 4) * 4 || bpf_skb_load_bytes(skb, n.payload + at, &option.kind, 10))
			break;
		if (option.kind == TCP_OPTION_SACK) {
			*seq = bpf_ntohl(option.left);
			return bpf_ntohl(option.right) == *seq + 1 && (__s32)(bpf_ntohl(in->ack) - *seq) > 0;
		}
		at += option.kind == TCP_OPTION_NOP ? 1 : option.length;
	}
	return false;
}

// plan_report is for a holder, and a copy that is about to reach a connection.
INLINE void plan_report(struct __sk_buff *skb, __u64 hash)
{
	if (needs_witness() && !is_known_to_sack(hash))
		spin_off(skb, MARK_REPORT);
}

INLINE int note_report(struct __sk_buff *skb, __be16 type, const struct tcp_header *in, __u64 hash)
{
	__u32 seq = 0;
	if (read_duplicate(skb, type, in, &seq))
		set_sack(hash, true);
	return DROP;
}

// answered_by has a bit for each challenge that ends like seq.
INLINE __u32 answered_by(__u32 seq, __u64 challenges)
{
	__u32 bits = 0;
	for (__u32 i = 0; i < CHALLENGES; i++)
		bits |= (((seq ^ challenges >> i * CHALLENGE_BITS) & CHALLENGE_MASK) - 1) >> 63 << i; // no branch, for the verifier's sake
	return bits;
}

// answered_lately tries this nonce and the last, each with either key. It is global so that the verifier goes through it only once.
__noinline __u32 answered_lately(__u64 hash, __u32 epoch, __u32 seq)
{
	__u64 now = bpf_ktime_get_boot_ns();
	__u32 bits = 0;
#pragma nounroll
	for (__u64 i = 0; i < 4; i++)
		bits |= answered_by(seq, challenges_of(hash, epoch, nonce_of(now - (i >> 1 << 32)), i & 1));
	return bits;
}

INLINE void note_duplicate(const struct flow *flow, __u64 hash, route_t route, __u32 seq)
{
	struct answers p = {.epoch = route_epoch(route)};

	note_sign(route, ANSWERED);
	p.bits = answered_lately(hash, p.epoch, seq);
	struct answers *earlier = bpf_map_lookup_elem(&witnesses, flow);
	if (p.bits && earlier && earlier->epoch == p.epoch)
		p.bits |= earlier->bits;
	if (p.bits == (1 << CHALLENGES) - 1)
		note_sign(route, PROOF);
	else if (p.bits && !bpf_map_update_elem(&witnesses, flow, &p, BPF_ANY))
		return;
	bpf_map_delete_elem(&witnesses, flow);
}

// nonce_for is zero for a holder that has just been seen.
INLINE __be16 nonce_for(route_t route)
{
	return has_fresh_proof(route) ? 0 : bpf_htons(nonce_of(bpf_ktime_get_boot_ns()));
}
