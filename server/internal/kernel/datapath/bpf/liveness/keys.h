// The keys that sign signals, challenges and the tunnel: see steering.Keys. The daemon changes one slot at a time, and never the one that is sent with.
#pragma once

#include "../packet/flow.h"

struct signing {
	__u64 keys[2][2]; // zero stands for the hash key
	__u64 sending;    // which of them, in its lowest bit. The next two say whether each also seals the tunnel
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct signing);
} signing SEC(".maps");

enum which_key { SEND_KEY, OTHER_KEY, SWAP_HALVES };

// key_half is global so that the verifier goes through it only once. which is an enum which_key, or two of them added.
__noinline __u64 key_half(__u32 which, __u32 half)
{
	__u32 zero = 0;
	struct signing *s = bpf_map_lookup_elem(&signing, &zero);
	if (!s)
		return 0; // an array always has it
	bool second = (READ_ONCE(s->sending) ^ which) & 1;
	__u64 k0 = second ? s->keys[1][0] : s->keys[0][0], k1 = second ? s->keys[1][1] : s->keys[0][1];
	if (!(k0 | k1)) {
		k0 = settings.hash_key[0];
		k1 = settings.hash_key[1];
	}
	return (half ^ which >> 1) & 1 ? k1 : k0;
}

INLINE void sip_start_signing(__u64 v[4], __u32 which) { sip_start_with(v, key_half(which, 0), key_half(which, 1)); }
