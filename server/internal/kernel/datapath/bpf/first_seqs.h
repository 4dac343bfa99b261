// A drain has the kernel repeat a SYN-ACK, by giving it the SYN again. It will not say what number that had, so the gate notes it.
#pragma once

#include "parse.h"

#define FIRST_SEQS (1 << 16)

// By a hash of the flow: the low half of that hash, above the client's first sequence number. A later flow may take the place.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, FIRST_SEQS);
	__type(key, __u32);
	__type(value, __u64);
} first_seqs SEC(".maps");

INLINE void note_first_seq(__u64 hash, const struct tcp_header *syn_ack)
{
	__u32 index = hash >> 32 & (FIRST_SEQS - 1);
	__u64 *noted = bpf_map_lookup_elem(&first_seqs, &index);
	if (noted)
		*noted = hash << 32 | (__u32)(bpf_ntohl(syn_ack->ack) - 1);
}

INLINE bool repeats_last_syn(__u64 hash, const struct tcp_header *syn)
{
	__u32 index = hash >> 32 & (FIRST_SEQS - 1);
	__u64 *noted = bpf_map_lookup_elem(&first_seqs, &index);
	return noted && *noted == (hash << 32 | bpf_ntohl(syn->seq));
}
