// A socket whose connection has ended is in none of the kernel's tables, though its server may have input to read.
// A worker reports its own, and its beacon says when it has yet to. On the operator's ports, and on those of workers that
// have no beacon, the gate notes each socket before it acknowledges any input. The note lasts until the socket is closed: see unclosed.go.
#pragma once

#include "../failover/successor.h"
#include "listeners.h"
#include "unclosed_maps.h"

// The ports that have had a worker with no beacon.
TRIE(__u32, __u8, 1 << 16) watched_ports SEC(".maps");

// One word: the last port on which a socket could not be noted.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __be16);
} unnoted SEC(".maps");

INLINE bool note_once(struct __sk_buff *skb, struct bpf_sock *sk, __be16 port)
{
	__u32 *stage = bpf_sk_storage_get(&stages, sk, 0, BPF_SK_STORAGE_GET_F_CREATE);
	if (!stage)
		return false;
	if (READ_ONCE(*stage) != UNSEEN)
		return true;
	__u64 cookie = bpf_get_socket_cookie(skb);
	if (trie_put(&unclosed, cookie, &port))
		return false;
	if (__sync_val_compare_and_swap(stage, UNSEEN, NOTED) == CLOSED) // meanwhile, on another core
		trie_delete(&unclosed, cookie);
	return true;
}

// note_unclosed takes an outgoing segment. It is not inlined, so that the verifier goes through it only once.
__noinline int note_unclosed(struct __sk_buff *skb, __be16 port)
{
	bool watched = trie_find(&watched_ports, port_number(port));
	if (!watched && (!settings.has_open_ports || !trie_find(&listed_ports, port_number(port))))
		return 0;
	if (!is_from_connection(skb))
		return 0;
	struct bpf_sock *sk = skb->sk;
	if (!sk || !(sk = bpf_sk_fullsock(sk)))
		return 0;
	struct bpf_tcp_sock *tp = bpf_tcp_sock(sk);
	__u32 only = 0;
	if (tp && (watched || tp->data_segs_in) && !note_once(skb, sk, port))
		bpf_map_update_elem(&unnoted, &only, &port, BPF_ANY);
	return 0;
}
