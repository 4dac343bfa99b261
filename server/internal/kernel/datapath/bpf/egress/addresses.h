// The addresses from which legs leave, and their part in the hash. It must agree with steering/egress.go.
//
// In a fleet that has none the verifier removes all of this. Nothing else here
// branches, since it is inlined many times, and the verifier follows every path.
#pragma once

#include "../common.h"

INLINE bool has_egress(void) { return settings.egress[0].mask[0]; }

// within returns all ones if the prefix has the address, and otherwise zero.
INLINE __u64 within(const volatile struct egress *e, const union address *a)
{
	__u64 differs = ((a->half[0] ^ e->first[0]) & e->mask[0]) | ((a->half[1] ^ e->first[1]) & e->mask[1]);
	differs |= -differs;
	asm volatile("" : "+r"(differs)); // or the compiler makes a branch of it
	return (differs >> 63) - 1;
}

INLINE bool is_egress(const union address *a)
{
	return has_egress() && (within(&settings.egress[0], a) | within(&settings.egress[1], a));
}

INLINE bool is_steered(const union address *a) { return is_vip(a) || is_egress(a); }

// column_bits returns which bits of an address's last word are in the column, and above them which of the port's.
INLINE __u64 column_bits(const union address *a)
{
	return (within(&settings.egress[0], a) & settings.egress[0].column) | (within(&settings.egress[1], a) & settings.egress[1].column);
}

// spread takes what a leg has in those bits, and returns the column's part in its hash.
INLINE __u64 spread(__u64 bits, __u64 taken)
{
	return ((__u32)taken + (taken >> 32) * ((__u32)bits + 1)) * 0x9e3779b97f4a7c15;
}
