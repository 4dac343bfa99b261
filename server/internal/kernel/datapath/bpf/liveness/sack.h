// A client without SACK is a slow witness (tally.h), and so is one that has it but reports no duplicates.
// The agent has no cheap way to ask a socket, so the gate notes it.
#pragma once

#include "../packet/segment.h"

#define TCP_OPTION_SACK_PERMITTED 4
#define SACKLESS (1 << 16)

// By a hash of the flow: that hash if its SYN-ACK allowed no SACK or it has left a challenge unanswered, or else its complement. A later flow may take the place.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, SACKLESS);
	__type(key, __u32);
	__type(value, __u64);
} sackless SEC(".maps");

INLINE __u64 *sack_place(__u64 hash)
{
	__u32 index = hash >> 32 & (SACKLESS - 1);
	return bpf_map_lookup_elem(&sackless, &index);
}

INLINE bool is_known_to_sack(__u64 hash)
{
	__u64 *noted = sack_place(hash);
	return noted && READ_ONCE(*noted) == ~hash;
}

INLINE void set_sack(__u64 hash, bool has)
{
	__u64 *noted = sack_place(hash);
	if (noted)
		*noted = has ? ~hash : hash;
}

// note_sack takes a SYN-ACK. Linux puts the option after the MSS: first, or after two bytes of padding.
INLINE void note_sack(struct __sk_buff *skb, __u64 hash)
{
	__u8 options[8] = {};

	bpf_skb_load_bytes(skb, ETH_HLEN + network_length(skb->protocol == ETH_IPV4) + sizeof(struct tcp_header), options, sizeof(options));
	set_sack(hash, options[4] == TCP_OPTION_SACK_PERMITTED || (options[4] == TCP_OPTION_NOP && options[6] == TCP_OPTION_SACK_PERMITTED));
}
