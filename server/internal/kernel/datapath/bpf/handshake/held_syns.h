// A client repeats its SYN after a second. If the gate answered the old one too, the client
// would take the hold for its round trip, or might have connected to another gateway by then.
// The gate keeps the time itself, since a frame may wait in the TAP for an agent that is stopped.
#pragma once

#include "../packet/tunnel.h"

// SYN_LIFE is about 0.75 s in ticks, so a SYN is dropped before its repeat can have come.
#define SYN_LIFE 22

INLINE bool was_held(const struct tunnel *t) { return bpf_ntohs(t->slot) & SLOT_HELD; }

// time_syn notes when a SYN is first held here.
INLINE void time_syn(struct tunnel *t, const struct tcp_header *tcp)
{
	if (tcp->flags & TCP_SYN && !was_held(t))
		t->held_since = bpf_htons(ticks(bpf_ktime_get_boot_ns()));
}

INLINE bool is_old_syn(const struct tunnel *t, const struct tcp_header *tcp)
{
	__u16 since = bpf_ntohs(t->held_since);
	return tcp->flags & TCP_SYN && was_held(t) && ((ticks(bpf_ktime_get_boot_ns()) - since) & SLOT_CLOCK) > SYN_LIFE;
}
