// A successor owns a quiet bucket, whose older connections may be alive on an owner
// that is only unheard. It serves new ones. A packet that is not for a connection here
// goes both to the stack, since it may finish a handshake, and to that holder.
// Neither may answer it with a reset.
#pragma once

#include "../gate_maps.h"
#include "../packet/parse.h"

#define STREAM_SOCKET 1 // SOCK_STREAM

// The tuples of a holder's list, while the agent decides who has them. No SYN-ACK leaves for one.
TRIE(struct flow, __u32, 1 << 19) undecided SEC(".maps");

INLINE bool has_holder(route_t r) { return route_kind(r) == LOCAL && route_peer(r) > NOBODY; }

// knows_every_tuple reports whether a tuple with no socket here has none anywhere, provided that this gate has no successor.
INLINE bool knows_every_tuple(route_t bucket)
{
	if (route_kind(bucket) != IN_HANDOFF)
		return route_kind(bucket) == LOCAL && !route_peer(bucket);
	// Once a handoff has left the bucket here, what was held is replayed. A client that backs off must not lose that try.
	__u32 slot = route_slot(bucket);
	struct record *record = bpf_map_lookup_elem(&records, &slot);
	enum phase phase = record ? READ_ONCE(record->phase) : FREE;
	return !(bucket & QUIET_HANDOFF) && (phase == ACTIVE || phase == ABORTED);
}

// find_socket returns the socket that would get a flow's packets. The caller must release it.
INLINE struct bpf_sock *find_socket(struct __sk_buff *skb, const struct flow *f, __be16 type)
{
	struct bpf_sock_tuple tuple = {};
	struct bpf_sock *sk;

	if (type == ETH_IPV4) {
		tuple.ipv4.saddr = f->client.word[3];
		tuple.ipv4.daddr = f->service.word[3];
		tuple.ipv4.sport = f->client_port;
		tuple.ipv4.dport = f->service_port;
		sk = bpf_skc_lookup_tcp(skb, &tuple, sizeof(tuple.ipv4), BPF_F_CURRENT_NETNS, 0);
	} else {
		__builtin_memcpy(tuple.ipv6.saddr, f->client.word, sizeof(tuple.ipv6.saddr));
		__builtin_memcpy(tuple.ipv6.daddr, f->service.word, sizeof(tuple.ipv6.daddr));
		tuple.ipv6.sport = f->client_port;
		tuple.ipv6.dport = f->service_port;
		sk = bpf_skc_lookup_tcp(skb, &tuple, sizeof(tuple.ipv6), BPF_F_CURRENT_NETNS, 0);
	}
	return sk;
}

// socket_state is BPF_TCP_CLOSE if a flow has no socket.
INLINE __u32 socket_state(struct __sk_buff *skb, const struct flow *f, __be16 type)
{
	struct bpf_sock *sk = find_socket(skb, f, type);
	if (!sk)
		return BPF_TCP_CLOSE;
	__u32 state = sk->state;
	bpf_sk_release(sk);
	return state;
}

// is_connected reports whether a socket has finished its handshake, and still has the connection.
INLINE bool is_connected(__u32 state)
{
	return state != BPF_TCP_CLOSE && state != BPF_TCP_LISTEN && state != BPF_TCP_NEW_SYN_RECV && state != BPF_TCP_TIME_WAIT &&
	       state != BPF_TCP_SYN_SENT;
}

// is_from_connection tells a connection's own reset from the kernel's answer to a stray segment.
// A dial's is such an answer, and could end the leg that an unheard gateway has on that tuple.
INLINE bool is_from_connection(struct __sk_buff *skb)
{
	struct bpf_sock *sk = skb->sk;
	if (!sk)
		return false;
	sk = bpf_sk_fullsock(sk);
	return sk && sk->type == STREAM_SOCKET && sk->state != BPF_TCP_LISTEN && sk->state != BPF_TCP_SYN_SENT;
}
