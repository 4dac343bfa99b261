// SPDX-License-Identifier: BSD-2-Clause OR GPL-2.0
//
// The kernel lends the function below only to a program whose licence is compatible with the GPL.
// So this file has a licence of its own, and includes nothing else of Relay's.
//
// The program runs on loopback. It has a listener take the agent's forged ACK for a valid SYN cookie: see birth.go.

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>

#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

char licence[] SEC("license") = "Dual BSD/GPL";

// An order is the last TCP option of a forged ACK.
struct order {
	__u8 kind, size;
	__u16 mss;
	__u32 clock;
	__u64 secret;
	__be32 nursery; // the end of its address
	__u8 scales, sack;
	__u16 window; // for another program
};

volatile const __u64 secret;
volatile const __be16 port; // of every nursery

#define TCP_HEADER (20 + 12 + sizeof(struct order))
#define FRAME4 (ETH_HLEN + 20 + TCP_HEADER)
#define FRAME6 (ETH_HLEN + 40 + TCP_HEADER)

// These are the kernel's.
struct sock {
	char opaque;
};

struct bpf_tcp_req_attrs {
	__u32 rcv_tsval, rcv_tsecr;
	__u16 mss;
	__u8 rcv_wscale, snd_wscale, ecn_ok, wscale_ok, sack_ok, tstamp_ok, usec_ts_ok, reserved[3];
};

extern int bpf_sk_assign_tcp_reqsk(struct __sk_buff *skb, struct sock *sk, struct bpf_tcp_req_attrs *attrs, int size) __ksym;

static __always_inline struct bpf_sock *find_nursery(struct __sk_buff *skb, __be32 address)
{
	struct bpf_sock_tuple to = {};

	if (skb->len == FRAME4) {
		to.ipv4.daddr = address;
		to.ipv4.dport = port;
		return bpf_skc_lookup_tcp(skb, &to, sizeof(to.ipv4), BPF_F_CURRENT_NETNS, 0);
	}
	to.ipv6.daddr[0] = bpf_htonl(0x01000000);
	to.ipv6.daddr[3] = address;
	to.ipv6.dport = port;
	return bpf_skc_lookup_tcp(skb, &to, sizeof(to.ipv6), BPF_F_CURRENT_NETNS, 0);
}

SEC("tc")
int relay_birth(struct __sk_buff *skb)
{
	struct order o;
	__u32 size = skb->len;

	if ((size != FRAME4 && size != FRAME6) || bpf_skb_load_bytes(skb, size - sizeof(o), &o, sizeof(o)) || o.secret != secret)
		return TC_ACT_UNSPEC;

	// An order that cannot be carried out is dropped, or it would draw a reset.
	struct bpf_sock *found = find_nursery(skb, o.nursery);
	if (!found)
		return TC_ACT_SHOT;
	struct bpf_tcp_req_attrs attrs = {
		.rcv_tsecr = o.clock, .tstamp_ok = 1, .mss = o.mss, .sack_ok = o.sack,
		.wscale_ok = 1, .snd_wscale = o.scales & 0xf, .rcv_wscale = o.scales >> 4,
	};
	void *nursery = bpf_skc_to_tcp_sock(found);
	int failed = !nursery || bpf_sk_assign_tcp_reqsk(skb, nursery, &attrs, sizeof(attrs));
	bpf_sk_release(found);
	return failed ? TC_ACT_SHOT : TC_ACT_OK;
}
