// A client repeats its SYN after a second. If the gate answered the old one too, the client
// would take the hold for its round trip, or might have connected to another gateway by then.
// The gate keeps the time itself, since a frame may wait in the TAP for an agent that is stopped.
#pragma once

#include "tunnel.h"

// SYN_LIFE is about 0.75 s in ticks, so a SYN is dropped before its repeat can have come.
#define SYN_LIFE 22
// TIMED is set beside the time, which an earlier build's frames lack.
#define TIMED 0x8000

INLINE bool was_held(const struct tunnel *t) { return bpf_ntohs(t->slot) & SLOT_HELD; }

// time_syn notes when a SYN is first held here. The tunnel has no checksum, so that field is free until address_to.
INLINE void time_syn(struct tunnel *t, const struct tcp_header *tcp)
{
	if (tcp->flags & TCP_SYN && !was_held(t))
		t->udp.check = bpf_htons(TIMED | ticks(bpf_ktime_get_boot_ns()));
}

INLINE bool is_old_syn(const struct tunnel *t, const struct tcp_header *tcp)
{
	__u16 since = bpf_ntohs(t->udp.check);
	return tcp->flags & TCP_SYN && was_held(t) && since & TIMED && ((ticks(bpf_ktime_get_boot_ns()) - since) & SLOT_CLOCK) > SYN_LIFE;
}
