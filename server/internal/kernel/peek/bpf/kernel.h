// SPDX-License-Identifier: BSD-2-Clause OR GPL-2.0
//
// The names of the few fields that peek.c reads. The loader finds their places in the running kernel's BTF.
#pragma once

#include <linux/types.h>

#define KERNEL __attribute__((preserve_access_index))

typedef struct { int counter; } KERNEL atomic_t;
typedef struct { __s64 counter; } KERNEL atomic64_t;
typedef struct refcount_struct { atomic_t refs; } KERNEL refcount_t;
typedef struct { __u32 val; } KERNEL kuid_t;

struct sock_common {
	unsigned char skc_state;
	int skc_bound_dev_if;
	atomic64_t skc_cookie;
	unsigned long skc_flags;
} KERNEL;

struct sock {
	struct sock_common __sk_common;
	struct { atomic_t rmem_alloc; } KERNEL sk_backlog;
	refcount_t sk_wmem_alloc;
	int sk_rcvbuf, sk_sndbuf, sk_err;
	unsigned long sk_lingertime;
	kuid_t sk_uid;
	__u8 sk_shutdown;
} KERNEL;

enum sock_flags { SOCK_URGINLINE, SOCK_KEEPOPEN, SOCK_LINGER };

struct tcp_congestion_ops { char name[16]; } KERNEL;

struct inet_connection_sock {
	__u32 icsk_rto, icsk_pmtu_cookie;
	const struct tcp_congestion_ops *icsk_ca_ops;
	const void *icsk_ulp_ops;
	__u8 icsk_ca_state : 5;
	struct { __u32 lrcvtime; } KERNEL icsk_ack;
} KERNEL;

struct tcp_options_received {
	__u16 tstamp_ok : 1, sack_ok : 3, snd_wscale : 4, rcv_wscale : 4;
	__u16 mss_clamp;
} KERNEL;

struct minmax_sample { __u32 v; } KERNEL;
struct minmax { struct minmax_sample s[3]; } KERNEL;

struct tcp_sock {
	__u32 rcv_nxt, copied_seq, rcv_wup, rcv_wnd, window_clamp, segs_in;
	__u32 snd_una, write_seq, snd_wl1, snd_wnd, max_window, mss_cache;
	__u32 srtt_us, snd_cwnd, snd_ssthresh, total_retrans, lsndtime, tsoffset;
	__u32 keepalive_time, keepalive_intvl;
	__u64 tcp_wstamp_ns;
	__u16 urg_data;
	__u8 repair : 1, nonagle : 4, tcp_usec_ts : 1;
	struct minmax rtt_min;
	struct tcp_options_received rx_opt;
	const void *md5sig_info, *ao_info;
} KERNEL;
