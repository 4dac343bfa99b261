// Two things that a socket needs at its birth, and that only a cgroup's programs can give it: see repair/birth.go.
#pragma once

#include <linux/bpf.h>
#include <linux/in.h>

#include <bpf/bpf_helpers.h>

// A note on a nursery, which its sockets inherit. None of them may be bound.
struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC | BPF_F_CLONE);
	__type(key, int);
	__type(value, __u8);
} born SEC(".maps");

// Where the header of a forged ACK has the congestion window, or zero: the end of its order.
#define WINDOW_OFFSET 54

// give_window takes a socket that a listener has just made.
static __always_inline void give_window(struct bpf_sock_ops *ops)
{
	struct bpf_sock *sk = ops->sk;
	__u16 *ordered = ops->skb_data + WINDOW_OFFSET;
	if ((void *)(ordered + 1) > ops->skb_data_end)
		return;
	int window = *ordered;
	if (window && sk && bpf_sk_storage_get(&born, sk, 0, 0))
		bpf_setsockopt(ops, IPPROTO_TCP, TCP_BPF_IW, &window, sizeof(window));
}
