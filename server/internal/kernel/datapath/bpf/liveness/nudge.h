// A challenge (witness.h) begins with a client's packet, and idle clients send none. So a gate that
// no front hears wakes a few. It prompts a socket, whose answer takes a blank challenge with it.
// The client reports that to the successor, and the copy of its report has a nonce.
#pragma once

#include "tally.h"

#define NOMINEES 64 // agent.maxWitnesses
#define NUDGED_AT_ONCE 4 // since some clients may have vanished
#define NUDGE_EVERY (200 * MILLISECOND)

// Some connections, most of which have SACK. The agent writes it. A torn flow has no socket.
struct nominees {
	__u64 count;
	struct flow flows[NOMINEES];
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct nominees);
} nominees SEC(".maps");

struct nudging {
	__u64 next; // since boot
	__u64 nudges;
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct nudging);
} nudging SEC(".maps");

// plan_nudge takes a heartbeat. While any front hears this gate, it is in no danger.
INLINE void plan_nudge(struct __sk_buff *skb, const struct signal *s)
{
	__u32 only = 0;
	struct nudging *n = bpf_map_lookup_elem(&nudging, &only);
	__u64 now = bpf_ktime_get_boot_ns();
	if (n && s->heartbeat.vouched == VOUCHED_HEARD)
		n->next = now + LATELY / 2;
	if (!n || s->heartbeat.vouched != VOUCHED_UNHEARD || now < READ_ONCE(n->next) || !needs_witness())
		return;
	n->next = now + NUDGE_EVERY;
	n->nudges++;
	spin_off(skb, MARK_NUDGE);
#pragma nounroll
	for (__u32 i = 0; i < TALLIED; i++)
		spin_off(skb, MARK_NUDGE_TALLIED + i);
}

INLINE bool is_nudge(__u32 mark) { return mark == MARK_NUDGE || (mark & ~(TALLIED - 1)) == MARK_NUDGE_TALLIED; }

INLINE bool tallied_flow(__u32 mark, struct flow *flow)
{
	struct tallied *t = tallied_at(mark);
	if (!t || !READ_ONCE(t->hash) || is_resting(t))
		return false;
	*flow = t->flow;
	return true;
}

// next_nominee stays with the same few for 4 s, since it takes two nudges to get a proof.
INLINE bool next_nominee(struct flow *flow)
{
	__u32 only = 0;
	struct nominees *all = bpf_map_lookup_elem(&nominees, &only);
	struct nudging *n = bpf_map_lookup_elem(&nudging, &only);
	__u64 count = all ? READ_ONCE(all->count) : 0;
	if (!n || !all || !count)
		return false;
	__u64 i = ((bpf_ktime_get_boot_ns() >> 32) * NUDGED_AT_ONCE + READ_ONCE(n->nudges) % NUDGED_AT_ONCE) % count;
	*flow = all->flows[i & (NOMINEES - 1)];
	return true;
}

// plan_blank spoils no real challenge. It is dated a turn back, so that a real one can follow at once.
INLINE void plan_blank(__u64 hash)
{
	struct challenge *c = challenge_place(hash);
	__u32 turn = this_turn();
	if (c && turn - READ_ONCE(c->turn) > !!READ_ONCE(c->endings))
		*c = (struct challenge){hash, turn - 1, ~0ULL};
}

// nudge makes a spun-off heartbeat an ACK from far outside the socket's window. TCP answers that, and takes nothing from it.
INLINE int nudge(struct __sk_buff *skb, struct flow *flow, __u64 hash, __u32 bucket)
{
	struct bpf_sock *sk = find_socket(skb, flow, is_mapped(&flow->service) ? ETH_IPV4 : ETH_IPV6);
	if (!sk)
		return DROP;
	struct header h = {.tcp = {.src = flow->client_port, .dst = flow->service_port, .offset = sizeof(h.tcp) / 4 << 4, .flags = TCP_ACK}};
	struct bpf_tcp_sock *tcp = bpf_tcp_sock(sk);
	bool found = tcp && is_connected(sk->state);
	if (found) {
		h.tcp.seq = bpf_htonl(tcp->rcv_nxt - (1 << 30));
		h.tcp.ack = bpf_htonl(tcp->snd_una);
	}
	bpf_sk_release(sk);
	if (!found)
		return DROP;
	plan_blank(hash);
	*flow = flow_of(flow->service, flow->service_port, flow->client, flow->client_port); // the other way
	if (!make_segment(skb, flow, &h))
		return DROP;
	mark_delivered(skb, bucket);
	return PASS;
}
