// What a successor has seen, in the packets that it copies, of a holder's still serving its clients.
#pragma once

#include "signal.h"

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

// When each last came, since boot, for the fronts to ask: the agent may be stopped. Holder zero stands for any.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 14);
	__type(key, struct sighting);
	__type(value, __u64);
} last_signs SEC(".maps");

// date_sign is global so that the verifier goes through it only once.
__noinline int date_sign(__be32 holder, __u32 sign)
{
	struct sighting s = {holder, sign};
	__u64 now = bpf_ktime_get_boot_ns(), *last = bpf_map_lookup_elem(&last_signs, &s);
	if (!last)
		return bpf_map_update_elem(&last_signs, &s, &now, BPF_NOEXIST);
	*last = now;
	return 0;
}

INLINE __u16 age_of_sign(__be32 holder, enum sign sign)
{
	struct sighting s = {holder, sign};
	return age_in_ticks(bpf_map_lookup_elem(&last_signs, &s));
}

// The key's halves are swapped, or a front of the last release on this host would take it for a gate's answer.
INLINE bool asks_for_signs(const struct signal *s) { return s->kind == WHEN_SEEN && has_tag(s, SWAP_HALVES); }

INLINE int tell_signs(struct __sk_buff *skb, struct signal *s)
{
	s->seen.proof = age_of_sign(s->seen.holder, PROOF);
	s->seen.answered = age_of_sign(s->seen.holder, ANSWERED);
	return answer_socket(skb, s, LAST_SEEN);
}

INLINE void note_sign(route_t route, enum sign sign)
{
	struct sighting s = {bpf_htonl(route_peer(route)), sign};
	bpf_map_update_elem(&signs, &s, &s, BPF_NOEXIST); // the value means nothing
	if (sign != PROGRESS) {
		date_sign(s.holder, sign);
		date_sign(0, sign);
	}
}

#define PROOF_FRESH_FOR 1000000000ULL // an agent would have taken it by then

INLINE bool has_fresh_proof(route_t route)
{
	struct sighting s = {bpf_htonl(route_peer(route)), PROOF};
	if (!bpf_map_lookup_elem(&signs, &s))
		return false;
	__u64 *last = bpf_map_lookup_elem(&last_signs, &s);
	return !last || bpf_ktime_get_boot_ns() < READ_ONCE(*last) + PROOF_FRESH_FOR;
}
