// A gateway whose answers to the fleet are filtered is unheard, and may yet serve its clients.
// Then they are its only witnesses. But anybody can send what a client sends, so a successor
// believes only numbers that take the fleet's key to make, and that the holder must have told the client:
//
//	1. The successor puts a nonce, which is the time, in the IP ID of its copies.
//	2. The holder sends that client four bytes which it has already acknowledged. Their
//	   sequence numbers end in a keyed hash of the flow, the epoch and the nonce.
//	3. The client drops each, and reports it as a duplicate (RFC 2883).
//	4. The successor finds all four in those reports. One wrong number spoils the rest.
#pragma once

#include "handshake.h"
#include "lease.h"
#include "segment.h"
#include "successor.h"

#define CHALLENGES 4
#define CHALLENGE_BITS 12 // so far back is within any window that a firewall tracks
#define CHALLENGE_MASK ((1 << CHALLENGE_BITS) - 1)
#define MARK_CHALLENGE 0x524c5b00 // and which one

#define ASKS 0x8000 // in a nonce
#define CHALLENGED (1 << 14)

// On a holder, by a hash of the flow: the last turn, of 2 s, in which it was challenged.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, CHALLENGED);
	__type(key, __u32);
	__type(value, __u32);
} challenged SEC(".maps");

struct progress {
	__u32 epoch;	// of the route, so that an earlier absence does not count
	__u32 ack;	// unused, but the map is pinned
	__u32 advances; // a bit for each challenge
};

// On a successor: the flows that have answered some of their challenges.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 14);
	__type(key, struct flow);
	__type(value, struct progress);
} copied_flows SEC(".maps");

// The holders that have been seen to send, since the agent emptied this.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 13);
	__type(key, __be32);
	__type(value, __u8);
} active_holders SEC(".maps");

// nonce_of changes every 4.3 s.
INLINE __u16 nonce_of(__u64 time) { return time >> 32 | ASKS; }

INLINE __u64 challenges_of(__u64 hash, __u32 epoch, __u16 nonce)
{
	__u64 v[4];
	sip_start(v);
	sip_absorb(v, hash);
	sip_absorb(v, epoch | (__u64)nonce << 32);
	return sip_finish(v, 2 * sizeof(__u64));
}

// The holder

// needs_witness keeps the clients of a gateway that has simply returned from being troubled.
INLINE bool needs_witness(__u64 now)
{
	struct news *n = own_news();
	return n && now > READ_ONCE(n->echoed) + LEASE && last_time(HEARTBEAT_CAME) <= last_time(DOUBTED) + LEASE;
}

// challenge_client is for a copy that is about to reach a connection.
INLINE void challenge_client(struct __sk_buff *skb, __u64 hash)
{
	__u64 now = bpf_ktime_get_boot_ns();
	__u32 index = hash >> 32 & (CHALLENGED - 1), turn = now >> 31;
	__u32 *last = bpf_map_lookup_elem(&challenged, &index);
	struct lease *l = own_lease();

	if (skb->gso_size || !last || READ_ONCE(*last) == turn || !l || now >= READ_ONCE(l->until) || !needs_witness(now))
		return;
	*last = turn;
	for (__u32 i = 0; i < CHALLENGES; i++)
		spin_off(skb, MARK_CHALLENGE + i);
}

INLINE bool is_challenge(__u32 mark) { return (mark & ~(CHALLENGES - 1)) == MARK_CHALLENGE; }

// make_challenge fills in s, which has the flow of a spun-off copy. The byte lies before all that
// is unacknowledged, and the copy shows that the client is this socket's, so it cannot be taken for data.
INLINE bool make_challenge(struct __sk_buff *skb, struct segment *s, __be16 type, const struct tcp_header *in, __u32 ending)
{
	struct bpf_sock *sk = find_socket(skb, &s->flow, type);
	if (!sk)
		return false;
	struct bpf_tcp_sock *tcp = bpf_tcp_sock(sk);
	bool is_ours = tcp && is_connected(sk->state) && bpf_ntohl(in->ack) - tcp->snd_una <= tcp->snd_nxt - tcp->snd_una;
	if (is_ours) {
		__u32 latest = tcp->snd_una - 2;
		s->seq = bpf_htonl(latest - ((latest - ending) & CHALLENGE_MASK));
		s->ack = bpf_htonl(tcp->rcv_nxt);
		s->window = bpf_htons(128); // few stacks heed a duplicate's, and the next segment corrects it
		s->has_byte = true;
	}
	bpf_sk_release(sk);
	return is_ours;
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

// answered_by has a bit for each challenge that ends like seq.
INLINE __u32 answered_by(__u32 seq, __u64 challenges)
{
	__u32 bits = 0;
	for (__u32 i = 0; i < CHALLENGES; i++)
		bits |= (((seq ^ challenges >> i * CHALLENGE_BITS) & CHALLENGE_MASK) - 1) >> 63 << i; // no branch, for the verifier's sake
	return bits;
}

INLINE void note_duplicate(const struct flow *flow, __u64 hash, route_t route, __u32 seq)
{
	__be32 holder = bpf_htonl(route_peer(route));
	__u64 now = bpf_ktime_get_boot_ns();
	__u8 present = 1;
	struct progress p = {.epoch = route_epoch(route)};

#pragma nounroll
	for (__u64 age = 0; age < 2; age++)
		p.advances |= answered_by(seq, challenges_of(hash, p.epoch, nonce_of(now - (age << 32))));
	struct progress *earlier = bpf_map_lookup_elem(&copied_flows, flow);
	if (p.advances && earlier && earlier->epoch == p.epoch)
		p.advances |= earlier->advances;
	if (p.advances == (1 << CHALLENGES) - 1)
		bpf_map_update_elem(&active_holders, &holder, &present, BPF_NOEXIST);
	else if (p.advances && !bpf_map_update_elem(&copied_flows, flow, &p, BPF_ANY))
		return;
	bpf_map_delete_elem(&copied_flows, flow);
}

// nonce_for is zero for a holder that has just been seen.
INLINE __be16 nonce_for(route_t route)
{
	__be32 holder = bpf_htonl(route_peer(route));
	return bpf_map_lookup_elem(&active_holders, &holder) ? 0 : bpf_htons(nonce_of(bpf_ktime_get_boot_ns()));
}
