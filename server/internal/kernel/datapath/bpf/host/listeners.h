// On a port that has an owner, only that user's listeners and root's may finish a handshake.
// Another's can be there while the service is down, or beside it, if its socket was once in repair mode.
//
// The kernel tells whose listener it is only as the SYN-ACK leaves, and not even then if that
// is a cookie. So the answer is kept with the listener: by the gate, and by the agent at each Hello.
#pragma once

#include "../handshake/handshake.h"
#include "../packet/parse.h"

#define ROOT 0
#define NO_OWNER 0xffffffff

// The operator's ports, on which anybody may listen.
TRIE(__u32, __u8, 1 << 16) listed_ports SEC(".maps");

INLINE struct bpf_sock *find_listener(struct __sk_buff *skb, const struct flow *f)
{
	struct bpf_sock_tuple tuple = {}; // with no client, it leads to a listener
	struct bpf_sock *sk;

	if (skb->protocol == ETH_IPV4) {
		tuple.ipv4.daddr = f->service.word[3];
		tuple.ipv4.dport = f->service_port;
		sk = bpf_sk_lookup_tcp(skb, &tuple, sizeof(tuple.ipv4), BPF_F_CURRENT_NETNS, 0);
	} else {
		__builtin_memcpy(tuple.ipv6.daddr, f->service.word, sizeof(tuple.ipv6.daddr));
		tuple.ipv6.dport = f->service_port;
		sk = bpf_sk_lookup_tcp(skb, &tuple, sizeof(tuple.ipv6), BPF_F_CURRENT_NETNS, 0);
	}
	return sk;
}

// learn_user takes a spun-off cookie. On the way in, a packet can be given to a socket, and then says whose that is.
// Before Linux 6.6 that fails for a listener that shares its port, which binds.c notes instead.
STEP learn_user(struct __sk_buff *skb)
{
	struct flow f = {};
	struct tcp_header tcp = {};
	bool has_data = false;

	struct bpf_sock *sk = parse_outbound(skb, ETH_HLEN, &f, &tcp, &has_data) == STEERED ? find_listener(skb, &f) : NULL;
	if (!sk)
		return DROP;
	if (!bpf_sk_assign(skb, sk, 0)) {
		__u32 user = bpf_get_socket_uid(skb);
		bpf_sk_storage_get(&listener_users, sk, &user, BPF_SK_STORAGE_GET_F_CREATE);
	}
	bpf_sk_release(sk);
	return DROP;
}

// recall_user returns NO_OWNER for the first cookie of a listener that has no link.
INLINE __u32 recall_user(struct __sk_buff *skb, const struct flow *f)
{
	struct bpf_sock *sk = find_listener(skb, f);
	if (!sk)
		return NO_OWNER;
	__u32 *noted = bpf_sk_storage_get(&listener_users, sk, 0, 0);
	__u32 user = noted ? *noted : NO_OWNER;
	bpf_sk_release(sk);
	if (user == NO_OWNER)
		spin_off(skb, MARK_WHOSE);
	return user;
}

INLINE __u32 user_of_syn_ack(struct __sk_buff *skb, const struct flow *f)
{
	struct bpf_sock *sk = skb->sk;
	if (!sk)
		return recall_user(skb, f);
	__u32 user = bpf_get_socket_uid(skb);
	if ((sk = bpf_get_listener_sock(sk)))
		bpf_sk_storage_get(&listener_users, sk, &user, BPF_SK_STORAGE_GET_F_CREATE);
	return user;
}

// is_from_stranger is for a SYN-ACK.
INLINE bool is_from_stranger(struct __sk_buff *skb, const struct flow *f)
{
	__u32 user = user_of_syn_ack(skb, f);
	__u32 *owner = trie_find(&ports, port_number(f->service_port));
	return owner && *owner != NO_OWNER && user != *owner && user != ROOT && !trie_find(&listed_ports, port_number(f->service_port));
}

// One word: until when the agent expects another gateway to take its buckets.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u64);
} relief SEC(".maps");

// The agent takes half a second to notice. A client tries again after one.
#define NOTICED_WITHIN 900000000ULL
#define REFUSALS_END_AFTER 10000000000ULL

struct refusing {
	__u64 since, last;
};

// By port.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 10);
	__type(key, __be16);
	__type(value, struct refusing);
} refusing SEC(".maps");

INLINE bool has_just_begun_to_refuse(__be16 port, __u64 now)
{
	struct refusing first = {now, now}, *r = bpf_map_lookup_elem(&refusing, &port);
	if (!r || (__s64)(now - r->last) > (__s64)REFUSALS_END_AFTER)
		return !bpf_map_update_elem(&refusing, &port, &first, BPF_ANY);
	r->last = now;
	return (__s64)(now - r->since) < (__s64)NOTICED_WITHIN;
}

// awaits_worker is for a SYN that found no listener. It says whether the client's next try may find one.
INLINE bool awaits_worker(const struct flow *f)
{
	__u32 only = 0, *owner = trie_find(&ports, port_number(f->service_port));
	__u64 *until = bpf_map_lookup_elem(&relief, &only);
	__u64 now = bpf_ktime_get_boot_ns();
	return owner && *owner != NO_OWNER && ((until && now < *until) || has_just_begun_to_refuse(f->service_port, now));
}
