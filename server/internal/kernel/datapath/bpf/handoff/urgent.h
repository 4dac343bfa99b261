// Once an urgent byte has been read, the kernel tells nobody where it was. So the gate notes that: see repair/urgent_early.go.
#pragma once

#include "probes.h"
#include "tries.h"

#define TCP_URG 0x20

// Sequence numbers that are further apart than this cannot be compared.
#define URGENT_REACH (1 << 30)

struct urgent {
	__u64 received; // the socket's count of bytes, at the time, and one more
	__u32 seq; // in host order
	__u32 zero;
};

// The furthest that has come.
struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, struct urgent);
} urgent_bytes SEC(".maps");

// is_peers checks both of a segment's numbers, since the agent may repeat its mark.
INLINE bool is_peers(const struct bpf_tcp_sock *tp, const struct tcp_header *in)
{
	return bpf_ntohl(in->seq) - tp->rcv_nxt < URGENT_REACH && tp->snd_nxt - bpf_ntohl(in->ack) <= tp->snd_nxt - tp->snd_una + 0xffff;
}

#define LONGEST_SEGMENT 9216

INLINE __u16 fold_sum(__u32 sum)
{
	sum = (sum & 0xffff) + (sum >> 16);
	return sum + (sum >> 16);
}

#define PART 512 // the most that bpf_csum_diff takes

// add_part adds a frame's next bytes to a sum, unless they lie beyond its end. The stack has no room for them.
// Neither this nor sums_up is inlined, so that the verifier goes through each only once.
__noinline __u32 add_part(struct __sk_buff *skb, __u32 at, __u32 end, __u32 sum)
{
	__u32 only = 0;
	struct held_try *draft = bpf_map_lookup_elem(&draft_try, &only);
	if (!draft || at >= end)
		return sum;
	__builtin_memset(__builtin_assume_aligned(draft->frame, 8), 0, PART);
	__u64 last = (end - at < PART ? end - at : PART) - 1;
	asm volatile("" : "+r"(last)); // or the compiler drops a mask that the verifier needs
	bpf_skb_load_bytes(skb, at, draft->frame, (last & (PART - 1)) + 1);
	return bpf_csum_diff(NULL, 0, (__be32 *)draft->frame, PART, sum);
}

__noinline int sums_up(struct __sk_buff *skb, __u32 at, __u32 end, __u32 sum)
{
#pragma nounroll
	for (__u32 done = 0; done < LONGEST_SEGMENT; done += PART)
		sum = add_part(skb, at + done, end, sum);
	return end - at <= LONGEST_SEGMENT && fold_sum(sum) == 0xffff;
}

// is_intact takes a tunnelled segment. A virtual link leaves only the pseudo-header's sum in one.
INLINE bool is_intact(struct __sk_buff *skb, __be16 type, __be16 checksum)
{
	struct network n = {};
	if (!read_network(skb, INNER_OFFSET, type, &n) || n.end > skb->len)
		return false;
	__u32 sum = bpf_csum_diff(NULL, 0, n.src.word, sizeof(n.src), bpf_htonl(IPPROTO_TCP + n.end - n.payload));
	sum = bpf_csum_diff(NULL, 0, n.dst.word, sizeof(n.dst), sum);
	return checksum == fold_sum(sum) || sums_up(skb, n.payload, n.end, sum);
}

INLINE void note_urgent(struct __sk_buff *skb, const struct flow *flow, __be16 type, const struct tcp_header *in)
{
	struct bpf_sock *sk = in->flags & TCP_URG && in->urgent && is_intact(skb, type, in->checksum) ? find_socket(skb, flow, type) : NULL;
	if (!sk)
		return;
	struct bpf_tcp_sock *tp = bpf_tcp_sock(sk);
	if (tp && is_connected(sk->state) && is_peers(tp, in)) {
		struct urgent now = {tp->bytes_received + 1, bpf_ntohl(in->seq) + bpf_ntohs(in->urgent) - 1};
		struct urgent *was = bpf_sk_storage_get(&urgent_bytes, sk, 0, BPF_SK_STORAGE_GET_F_CREATE);
		if (was && (!was->received || now.received - was->received >= URGENT_REACH || (__s32)(now.seq - was->seq) > 0))
			*was = now;
	}
	bpf_sk_release(sk);
}
