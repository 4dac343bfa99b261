// Tunnelled packets, heartbeats and echoes carry their senders' clocks. No two clocks need agree.
#pragma once

#include "signal.h"

#define KNOWN (SLOT_CLOCK + 1)

// A member's clock less this gate's, in ticks, or zero if that is not KNOWN.
struct clocks {
	__u16 last; // by its last tunnelled packet
	__u16 most; // by echoes, which cannot understate it; or by any packet since that says more
};

INLINE __u16 offset_of(__u16 reading, __u64 time) { return ((reading - ticks(time)) & SLOT_CLOCK) | KNOWN; }

INLINE __u16 behind(__u16 offset, __u16 most) { return (most - offset) & SLOT_CLOCK; }

INLINE bool is_ahead(__u16 offset, __u16 most) { return behind(offset, most) > SLOT_CLOCK / 2; }

// note_echo takes a reading that was made after this gate's clock said stamp. A slow stamp spoils nothing.
INLINE void note_echo(struct clocks *c, __u16 reading, __u64 stamp)
{
	__u16 offset = offset_of(reading, stamp);
	if (c && reading && !(READ_ONCE(c->most) && is_ahead(offset, READ_ONCE(c->most))))
		c->most = offset;
}

#define UNKNOWN_AGE (1ULL << 40)

// age_of returns how long ago, at most, a member made a reading. A clock that has fallen
// behind looks like a queue, and only a round trip can tell them apart.
INLINE __u64 age_of(struct clocks *c, __u16 reading, __u64 now)
{
	__u16 most = c ? READ_ONCE(c->most) : 0, offset = offset_of(reading, now);
	if (!most || !reading)
		return UNKNOWN_AGE;
	if (!is_ahead(offset, most))
		return (__u64)behind(offset, most) << TICK_BITS;
	c->most = offset;
	return 0;
}

// A heartbeat or an echo has its reading behind it. Zero is none.
#define READING_OFFSET (ETH_HLEN + sizeof(struct signal))
#define UNSURE 0x8000 // beside it: this front's word alone is not enough. See standing.h.

INLINE __u16 read_trailer(struct __sk_buff *skb)
{
	__u16 trailer = 0;
	return bpf_skb_load_bytes(skb, READING_OFFSET, &trailer, sizeof(trailer)) ? 0 : trailer;
}

INLINE __u16 read_clock(struct __sk_buff *skb) { return read_trailer(skb) & SLOT_CLOCK; }

// write_clock does nothing to a signal that has no room.
INLINE void write_clock(struct __sk_buff *skb, __u16 reading)
{
	bpf_skb_store_bytes(skb, READING_OFFSET, &reading, sizeof(reading), BPF_F_RECOMPUTE_CSUM);
}
