// SPDX-License-Identifier: BSD-2-Clause OR GPL-2.0
//
// Reads TCP sockets by their addresses, with no descriptor and no lock. It is attached nowhere: the agent runs it.
// Linux shows a socket's fields only to a program whose licence is compatible with the GPL.

#include <stdbool.h>

#include <linux/bpf.h>

#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

#include "kernel.h"

char licence[] SEC("license") = "Dual BSD/GPL";

#define ROOM 64
#define NAGLE_OFF 1

#define READ_ONCE(x) (*(volatile typeof(x) *)&(x))
#define BITS BPF_CORE_READ_BITFIELD // of the outermost struct

// peek.Condition
enum condition { ABSENT, BUSY, QUIET };

// peek.question
struct question {
	struct bpf_sock_tuple tuple;
	__u32 tuple_size;
	__u64 cookie;
};

// peek.Facts, which says what each is.
struct facts {
	__u64 now, stamp;
	char congestion_control[16];
	__u32 condition, state, user;
	__u32 send_next, send_window, max_window, window_seq, send_buffer;
	__u32 receive_next, receive_window, window_start, window_clamp, receive_buffer;
	__u32 peer_mss, mss, mtu, send_scale, receive_scale, clock_offset;
	__u32 rtt, min_rtt, cwnd, threshold, ca_state, retransmissions;
	__u32 rto, since_sent, since_received, keep_idle, keep_interval, linger_time;
	bool sack, timestamps, microseconds, no_delay, oob_inline, lingers, keep_alive;
};

struct batch {
	__u64 mark;
	__u64 count;
	struct question questions[ROOM];
	struct facts facts[ROOM];
};

// Several threads may run the program at once. The packet's mark says which batch is the caller's.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, 4);
	__type(key, __u32);
	__type(value, struct batch);
} batch SEC(".maps");

// For each socket, the mark of the last batch that found it. It is pinned, for the next agent.
struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, __u64);
} peeked SEC(".maps");

#define has_flag(sk, flag) ((sk)->__sk_common.skc_flags >> bpf_core_enum_value(enum sock_flags, flag) & 1)

static __always_inline void describe(struct tcp_sock *tp, struct facts *f)
{
	struct inet_connection_sock *icsk = (void *)tp;
	struct sock *sk = (void *)tp;
	__u32 jiffies = bpf_jiffies64();

	f->user = sk->sk_uid.val;
	f->send_next = tp->write_seq;
	f->send_window = tp->snd_wnd;
	f->max_window = tp->max_window;
	f->window_seq = tp->snd_wl1;
	f->send_buffer = sk->sk_sndbuf;
	f->receive_next = tp->rcv_nxt;
	f->receive_window = tp->rcv_wnd;
	f->window_start = tp->rcv_wup;
	f->window_clamp = tp->window_clamp;
	f->receive_buffer = sk->sk_rcvbuf;

	f->peer_mss = tp->rx_opt.mss_clamp;
	f->sack = BITS(tp, rx_opt.sack_ok);
	f->timestamps = BITS(tp, rx_opt.tstamp_ok);
	f->send_scale = BITS(tp, rx_opt.snd_wscale);
	f->receive_scale = BITS(tp, rx_opt.rcv_wscale);

	f->now = bpf_ktime_get_ns();
	f->stamp = tp->tcp_wstamp_ns;
	f->clock_offset = tp->tsoffset;
	f->microseconds = __builtin_preserve_field_info(tp->tcp_usec_ts, BPF_FIELD_EXISTS) && BITS(tp, tcp_usec_ts);

	f->mss = tp->mss_cache;
	f->mtu = icsk->icsk_pmtu_cookie;
	f->rtt = tp->srtt_us >> 3;
	f->min_rtt = tp->rtt_min.s[0].v;
	f->cwnd = tp->snd_cwnd;
	f->threshold = tp->snd_ssthresh;
	f->ca_state = BITS(icsk, icsk_ca_state);
	f->retransmissions = tp->total_retrans;
	f->rto = icsk->icsk_rto;
	f->since_sent = jiffies - tp->lsndtime;
	f->since_received = jiffies - icsk->icsk_ack.lrcvtime;
	const char *name = icsk->icsk_ca_ops->name;
#pragma unroll
	for (int i = 0; i < sizeof(f->congestion_control); i++)
		f->congestion_control[i] = READ_ONCE(name[i]);

	f->no_delay = BITS(tp, nonagle) & NAGLE_OFF;
	f->keep_alive = has_flag(sk, SOCK_KEEPOPEN);
	f->keep_idle = tp->keepalive_time;
	f->keep_interval = tp->keepalive_intvl;
	f->oob_inline = has_flag(sk, SOCK_URGINLINE);
	f->lingers = has_flag(sk, SOCK_LINGER);
	f->linger_time = sk->sk_lingertime;
}

// is_plain is repair's Inspect.
static __always_inline bool is_plain(struct tcp_sock *tp)
{
	struct inet_connection_sock *icsk = (void *)tp;
	struct sock *sk = (void *)tp;

	if (bpf_core_field_exists(tp->md5sig_info) && tp->md5sig_info)
		return false;
	if (bpf_core_field_exists(tp->ao_info) && tp->ao_info)
		return false;
	return !icsk->icsk_ulp_ops && !BITS(tp, repair) && !sk->__sk_common.skc_bound_dev_if;
}

// is_quiet compares the numbers that were read, so a byte that comes meanwhile is either seen as unread, or left for the peer to repeat.
static __always_inline bool is_quiet(struct tcp_sock *tp, const struct facts *f)
{
	struct sock *sk = (void *)tp;

	bool all_read = f->receive_next == tp->copied_seq && !sk->sk_backlog.rmem_alloc.counter && !tp->urg_data;
	bool all_sent = f->send_next == tp->snd_una && sk->sk_wmem_alloc.refs.counter == 1; // it counts itself
	return all_read && all_sent && f->send_window && !sk->sk_err && !sk->sk_shutdown;
}

static __always_inline enum condition examine(struct bpf_sock *found, const struct question *q, struct facts *f, __u64 mark)
{
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(found);
	if (!tp)
		return ABSENT;
	struct sock *sk = (void *)tp;
	if (sk->__sk_common.skc_cookie.counter != q->cookie)
		return ABSENT;

	__u32 segments = READ_ONCE(tp->segs_in);
	asm volatile("" ::: "memory");
	describe(tp, f);
	asm volatile("" ::: "memory");
	bool quiet = is_plain(tp) && is_quiet(tp, f);
	asm volatile("" ::: "memory");
	f->state = sk->__sk_common.skc_state;
	quiet = quiet && f->state == BPF_TCP_ESTABLISHED && tp->segs_in == segments;
	if (mark) {
		__u64 *note = bpf_sk_storage_get(&peeked, tp, 0, BPF_SK_STORAGE_GET_F_CREATE);
		if (!note)
			return BUSY;
		*note = mark;
	}
	return quiet ? QUIET : BUSY;
}

// peek_one is not inlined, so that the verifier goes through it only once.
__noinline int peek_one(struct __sk_buff *skb, __u32 i)
{
	__u32 which = skb->mark;
	struct batch *b = bpf_map_lookup_elem(&batch, &which);
	if (!b || i >= ROOM || i >= b->count)
		return 0;
	struct question *q = &b->questions[i];
	struct facts *f = &b->facts[i];

	struct bpf_sock *found;
	if (q->tuple_size == sizeof(q->tuple.ipv4))
		found = bpf_skc_lookup_tcp(skb, &q->tuple, sizeof(q->tuple.ipv4), BPF_F_CURRENT_NETNS, 0);
	else
		found = bpf_skc_lookup_tcp(skb, &q->tuple, sizeof(q->tuple.ipv6), BPF_F_CURRENT_NETNS, 0);
	f->condition = ABSENT;
	if (found) {
		f->condition = examine(found, q, f, b->mark);
		bpf_sk_release(found);
	}
	return 1;
}

SEC("tc")
int peek(struct __sk_buff *skb)
{
	for (__u32 i = 0; i < ROOM && peek_one(skb, i); i++)
		;
	return 0;
}
