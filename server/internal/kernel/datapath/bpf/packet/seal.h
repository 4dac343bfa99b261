// The tunnel's header as it crosses the wire, once the fleet has a key that seals. It has VXLAN-GPE's shape, so that a gateway's
// kernel can merge a flow's packets (gate/merged.h). And it has a tag, so that only who sees the tunnel can forge it.
//
//	UDP source port   1ttt tttt tttt tttt
//	version           0t00 01t0           GPE's "P". Its "I" is clear, so no VXLAN device takes the packet
//	slot              tckk kkkk kkkk kkkk copy, and clock
//	next              1 or 2              straight from a front: IPv4 or IPv6
//	                  1uhh hhhh           any other: unrefused, and hops. That names no protocol, so it is never merged
//	epoch             32 bits             the top 14 are flipped by the tag
//
// The kernel merges two packets only if all of that is equal. It ignores the IP ID, but a packet with a question has hops.
// The tag cannot cover the payload, since batches are cut and merged on the way.
#pragma once

#include "../liveness/keys.h"
#include "tunnel.h"

#define NEXT_IPV4 1
#define NEXT_IPV6 2
#define NEXT_NONE 0x80
#define NEXT_UNREFUSED 0x40
#define NEXT_HOPS 0x3f

// A wrong tag gives a wild epoch. No true one is this far ahead of a gate that has any use for its packet: see placement.Floor.
#define EPOCH_LEAD (1 << 18)

#define NO_TAG (1ULL << 32)

// tag_of returns 32 bits, or NO_TAG for a key that does not seal. which is a slot of struct signing.
__noinline __u64 tag_of(__u64 hash, __u64 ends, __u32 which)
{
	__u32 zero = 0;
	struct signing *s = bpf_map_lookup_elem(&signing, &zero);
	if (!s)
		return NO_TAG; // an array always has it
	__u64 v[4], *key = s->keys[which & 1];
	if (!(READ_ONCE(s->sending) & 2 << (which & 1)))
		return NO_TAG;
	sip_start_with(v, key[0], key[1]);
	sip_absorb(v, hash);
	sip_absorb(v, ends);
	return (__u32)sip_finish_with(v, 19ULL << 56 | 't' | 'a' << 8 | 'g' << 16); // so it is like no other use of the key
}

INLINE __u32 sending_slot(void)
{
	__u32 zero = 0;
	struct signing *s = bpf_map_lookup_elem(&signing, &zero);
	return s ? READ_ONCE(s->sending) : 0;
}

INLINE __u64 ends_of(const struct tunnel *t) { return t->ip.saddr | (__u64)t->ip.daddr << 32; }

// Where a tag's bits go. The port stays the same throughout a flow, for the sake of ECMP and receive queues.
INLINE __be16 tagged_port(__u32 tag) { return bpf_htons(0x8000 | tag); }
INLINE __u8 tagged_version(__u32 tag) { return SEALED_VERSION | (tag >> 10 & 0x40) | (tag >> 16 & 0x02); }
INLINE __u16 tagged_slot(__u32 tag) { return tag & SLOT_HELD; }
INLINE __u32 tagged_epoch(__u32 tag) { return tag & -EPOCH_LEAD; }

// seal leaves t as it is while the key that is sent with does not seal, as in a fleet that may still have gates of the last release.
INLINE void seal(struct tunnel *t, __u64 hash, __u8 next)
{
	__u64 tag = tag_of(hash, ends_of(t), sending_slot());
	if (tag == NO_TAG)
		return;
	__u16 slot = bpf_ntohs(t->slot) | tagged_slot(tag);
	t->sealed.next = t->hops ? NEXT_NONE | (t->unrefused ? NEXT_UNREFUSED : 0) | (t->hops & NEXT_HOPS) : next;
	t->sealed.slot[0] = slot >> 8;
	t->sealed.slot[1] = slot;
	t->udp.source = tagged_port(tag);
	t->version = tagged_version(tag);
	t->epoch ^= bpf_htonl(tagged_epoch(tag));
}

// address_to makes the frame ready to be sent out to peer. next counts only if t has no hops. It leaves t sealed.
INLINE bool address_to(struct __sk_buff *skb, struct tunnel *t, __u32 peer, __u32 epoch, __u16 mark, __u64 hash, __u8 next)
{
	fill_in(t, peer, epoch, mark);
	seal(t, hash, next);
	return write_frame(skb, t);
}

INLINE __u16 sealed_slot(const struct tunnel *t) { return t->sealed.slot[0] << 8 | t->sealed.slot[1]; }

INLINE bool bears(const struct tunnel *t, __u64 tag, route_t bucket)
{
	if (tag == NO_TAG)
		return t->version == TUNNEL_VERSION;
	return !((t->udp.source ^ tagged_port(tag)) | (t->version ^ tagged_version(tag)) | tagged_slot(sealed_slot(t) ^ tag)) &&
	       (bpf_ntohl(t->epoch) ^ tagged_epoch(tag)) < route_epoch(bucket) + EPOCH_LEAD;
}

// unseal reports whether either key vouches for t, which it then leaves as its sender had it before seal.
// It is global so that the verifier goes through it only once.
__noinline int unseal(struct tunnel *t, __u64 hash)
{
	if (!t)
		return false;
	route_t bucket = bucket_route(hash);
	__u32 first = sending_slot();
	__u64 tag = tag_of(hash, ends_of(t), first);
	if (!bears(t, tag, bucket) && !bears(t, tag = tag_of(hash, ends_of(t), first + 1), bucket))
		return false;
	if (tag == NO_TAG)
		return true;
	__u8 next = t->sealed.next;
	t->slot = bpf_htons(sealed_slot(t) & ~SLOT_HELD);
	t->version = TUNNEL_VERSION;
	t->hops = next & NEXT_NONE ? next & NEXT_HOPS : 0;
	t->unrefused = !(next & NEXT_NONE) || next & NEXT_UNREFUSED;
	t->epoch ^= bpf_htonl(tagged_epoch(tag));
	return true;
}

INLINE bool may_have_been_merged(const struct tunnel *t) { return t->version != TUNNEL_VERSION && !(t->sealed.next & NEXT_NONE); }
