// What a successor has seen, in the packets that it copies, of a holder's still serving its clients.
#pragma once

#include "../common.h"

// failover.Sign
enum sign { PROGRESS = 1, ANSWERED, PROOF };

struct sighting {
	__be32 holder;
	__u32 sign;
};

// Those since the agent emptied this.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 13);
	__type(key, struct sighting);
	__type(value, __u8);
} signs SEC(".maps");

INLINE void note_sign(route_t route, enum sign sign)
{
	struct sighting s = {bpf_htonl(route_peer(route)), sign};
	bpf_map_update_elem(&signs, &s, &s, BPF_NOEXIST); // the value means nothing
}

INLINE bool has_sign(route_t route, enum sign sign)
{
	struct sighting s = {bpf_htonl(route_peer(route)), sign};
	return bpf_map_lookup_elem(&signs, &s);
}
