// While a gateway is unheard, a client's next SYN may go to its successor, and then both have a
// half-open socket. Each may answer the SYN that it was given. But the one that loses must not
// repeat its SYN-ACK, for the connection is the other's by then.
//
// A repeat cannot just be dropped. It is all that wakes a client whose last ACK was lost, and that
// waits for the server to speak. So it is kept in only for a reason, and none needs the agent.
#pragma once

#include "../liveness/lease.h"
#include "../failover/successor.h"

#define SYNS (1 << 16)
#define PROMPT_MS 500 // less than TCP waits before a repeat
#define TURNS (2 * 250 * MILLISECOND) // of failover.Round
#define HALF_OPEN_MS (5 * 60 * 1000)

// A flow's last SYN, by its hash. A later flow may take the place.
struct syn {
	__u32 tag;
	__be32 acked; // by the client since, on a successor
	__u64 time; // since boot
	__be32 seq;
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, SYNS);
	__type(key, __u32);
	__type(value, struct syn);
} syns SEC(".maps");

INLINE struct syn *syn_place(__u64 hash)
{
	__u32 index = hash >> 32 & (SYNS - 1);
	return bpf_map_lookup_elem(&syns, &index);
}

INLINE void note_syn(__u64 hash, __be32 seq)
{
	struct syn *s = syn_place(hash);
	if (s)
		*s = (struct syn){.tag = hash, .time = bpf_ktime_get_boot_ns(), .seq = seq};
}

// note_answered is for any other segment that reaches a successor's half-open socket. It ends
// the handshake, or the listener has no room yet, or the client has taken the SYN-ACK of the holder.
INLINE void note_answered(__u64 hash, __be32 ack)
{
	struct syn *s = syn_place(hash);
	if (s && s->tag == (__u32)hash)
		s->acked = ack;
}

INLINE bool may_finish_handshake(const struct tcp_header *tcp, __u32 state)
{
	return (tcp->flags & (TCP_SYN | TCP_RST | TCP_ACK)) == TCP_ACK && (state == BPF_TCP_NEW_SYN_RECV || state == BPF_TCP_LISTEN);
}

// kept_its_buckets is the fronts' word that they have steered nothing away from this gateway since
// a time. It counts once all that can reach the gate have had their turn, after the last doubt.
INLINE bool kept_its_buckets(__u64 since, __u64 now)
{
	struct news *n = own_news();
	__u64 heard = last_time(HEARTBEAT_CAME);
	return n && READ_ONCE(n->steering) && READ_ONCE(n->steering_since) + since < now && heard > last_time(DOUBTED) + TURNS && heard + TURNS > now;
}

// is_stray_repeat takes a SYN-ACK that its route lets out.
INLINE bool is_stray_repeat(struct __sk_buff *skb, __u64 hash, __be32 seq, struct lease *l, __u64 now)
{
	struct bpf_sock *sk = skb->sk;
	struct syn *s = syn_place(hash);
	if (!sk || sk->state != BPF_TCP_NEW_SYN_RECV || !s)
		return false; // a cookie is never repeated
	__u64 asked = READ_ONCE(s->time), since = HALF_OPEN_MS * MILLISECOND;
	if (s->tag == (__u32)hash) {
		since = now > asked ? now - asked : 0;
		if (since < PROMPT_MS * MILLISECOND)
			return false;
		__u32 acked = bpf_ntohl(READ_ONCE(s->acked));
		if (acked && acked != bpf_ntohl(seq) + 1)
			return true;
	}
	if (route_kind(bucket_route(hash)) == CEDED)
		return true; // it has a successor, whether or not the gate saw why
	// The SYN came from a front with no daemon, and none has spoken since. Then silence means nothing.
	if (last_time(HEARTBEAT_CAME) + LATELY + since < now)
		return false;
	if (now >= READ_ONCE(l->until))
		return true;
	if ((may_reset(l, now) || kept_its_buckets(since, now)) && knows_every_tuple(bucket_route(hash)))
		return false;
	// The SYN itself may have ended a silence.
	return now > READ_ONCE(l->reached_until) || last_time(DOUBTED) + since > now + PROMPT_MS * MILLISECOND;
}
