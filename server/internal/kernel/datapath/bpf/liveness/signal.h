// Signals are the small datagrams by which kernels show that they are alive. They
// go to the tunnel's own port, so no filter can part them from the clients' packets.
//
//	HEARTBEAT  from a front's daemon to a gate, which answers ALIVE
//	STAMP      from a gate to a front, which answers ECHO to renew its lease; ALIVE may ask that too
//	PING       from any socket to a front or a gate, which answers PONG
//	CLAIM      from a front's daemon to a front that has none: see claim.h
//	ASK        from a gate to a front, with a SYN-ACK behind it, which goes on from gate to gate as REPEAT: see detour.h
//	WHO_SERVES from a front to a VIP, and so perhaps to itself: see rival.h and standing.h
//	WHO        from a gate to a front, which answers OWNER: see newcomers.h
//	ERRAND     from a front's daemon to a front that has none, which answers ERRAND_DONE: see ward.h
//	WHEN_SEEN  from a front's daemon to a gate, which answers LAST_SEEN: see signs.h
//	RESET_ORPHAN from a front's daemon to its own kernel: see orphans.h
//
// A gate that would not take the sender's tunnel answers STRANGER or WHO instead.
#pragma once

#include "../packet/tunnel.h"
#include "keys.h"

// The first byte is where a tunnelled packet has its version.
enum signal_kind { PING = 0x81, PONG, WHO, HEARTBEAT, ALIVE, STRANGER, STAMP, ECHO, CLAIM, ASK, REPEAT, WHO_SERVES, OWNER,
		   ERRAND = 0xa0, ERRAND_DONE, WHEN_SEEN, LAST_SEEN, RESET_ORPHAN };

// All that follows the Ethernet header. It is no longer than the headers of a
// tunnelled packet, so one can be made out of those. Whatever follows is padding. Its own fields are in host order.
struct signal {
	struct iphdr ip;
	struct udphdr udp;
	__u32 kind;
	union { // by kind
		struct {
			__u64 incarnation;
			// On the clock of the gate that stamped it, or zero if that wants no lease.
			// An echo has none for a gate that is dying or dead.
			__u64 time;
		};
		struct {
			__u64 digest; // see note_steering
			__u64 vouched; // zero unless the front vouches for the gate
		} heartbeat;
		struct {
			route_t route;
			__u64 bucket;
		} claim;
		struct {
			__u64 hash; // of the flow
			__u32 hops, asker; // the front fills those in
		} detour; // ASK and REPEAT
		struct {
			__u64 zero;
			__u32 vip, router;
		} who_serves;
		struct {
			__u32 hash, incarnation; // the low half of each
			__u64 time;
		} who;
		struct {
			__u32 addr, incarnation; // that and the time are the question's
			__u64 time;
		} owner;
		struct {
			__u64 incarnation;
			__be32 gateway;
			__u16 what, heard; // an enum errand, and the age of that gate's last answer
		} errand;
		struct {
			__u64 zero;
			__be32 holder;
			__u16 proof, answered; // the age of each sign
		} seen;
		__u64 words[2];
	};
	__u64 tag;
};

#define VOUCHED_UNHEARD 2 // from a front that has long had no answer
#define VOUCHED_HEARD 3 // and from any other.

// read_signal reports whether the frame has the shape of a signal for this node.
INLINE bool read_signal(struct __sk_buff *skb, struct signal *s)
{
	return skb->protocol == ETH_IPV4 && !bpf_skb_load_bytes(skb, ETH_HLEN, s, sizeof(*s)) &&
	       s->ip.protocol == IPPROTO_UDP && s->ip.ihl == 5 && !(s->ip.frag_off & bpf_htons(IP_FRAGMENT_BITS)) &&
	       s->udp.dest == bpf_htons(TUNNEL_PORT) && s->ip.daddr == bpf_htonl(settings.addr) && s->kind & 0x80;
}

// keyed_tag covers the source address, so no answer can be aimed at a third party.
INLINE __u64 keyed_tag(const struct signal *s, __u64 k0, __u64 k1)
{
	__u64 v[4];
	sip_start_with(v, k0, k1);
	sip_absorb(v, s->ip.saddr | (__u64)s->kind << 32);
	sip_absorb(v, s->words[0]);
	sip_absorb(v, s->words[1]);
	return sip_finish(v, 3 * sizeof(__u64));
}

// A tag proves that a signal's maker knows the fleet's key.
INLINE __u64 tag_by(const struct signal *s, __u32 which) { return keyed_tag(s, key_half(which, 0), key_half(which, 1)); }
INLINE __u64 signal_tag(const struct signal *s) { return tag_by(s, SEND_KEY); }

// has_tag takes either key. how is zero or SWAP_HALVES.
INLINE bool has_tag(const struct signal *s, __u32 how)
{
#pragma nounroll
	for (__u32 which = SEND_KEY; which <= OTHER_KEY; which++)
		if (s->tag == tag_by(s, which + how))
			return true;
	return false;
}

INLINE bool is_authentic(const struct signal *s) { return has_tag(s, 0); }

// write_signal makes the frame a signal from this node.
INLINE bool write_signal(struct __sk_buff *skb, struct signal *s, enum signal_kind kind, __be32 to)
{
	s->ip.saddr = bpf_htonl(settings.addr);
	s->ip.daddr = to;
	s->ip.ttl = TUNNEL_TTL;
	s->ip.check = 0;
	s->ip.check = ip_checksum(&s->ip);
	s->udp.check = 0;
	s->kind = kind;
	s->tag = signal_tag(s);
	return !bpf_skb_store_bytes(skb, ETH_HLEN, s, sizeof(*s), BPF_F_RECOMPUTE_CSUM);
}

// send_signal sends the frame to the tunnel's port, from one like a tunnelled packet's.
INLINE int send_signal(struct __sk_buff *skb, struct signal *s, enum signal_kind kind, __be32 to)
{
	s->udp.source = bpf_htons(0xc000 | bpf_get_prandom_u32());
	s->udp.dest = bpf_htons(TUNNEL_PORT);
	return write_signal(skb, s, kind, to) ? send_out(to) : DROP;
}

// answer_socket sends the frame back to the port that it came from.
INLINE int answer_socket(struct __sk_buff *skb, struct signal *s, enum signal_kind kind)
{
	s->udp.dest = s->udp.source;
	s->udp.source = bpf_htons(TUNNEL_PORT);
	return write_signal(skb, s, kind, s->ip.saddr) ? send_out(s->ip.daddr) : DROP;
}

INLINE int answer_ping(struct __sk_buff *skb, struct signal *s, enum signal_kind kind)
{
	s->incarnation = settings.incarnation;
	return answer_socket(skb, s, kind);
}

#define LONG_AGO 0xffff // 36 minutes

// age_in_ticks takes a time since boot, or NULL for never.
INLINE __u16 age_in_ticks(const __u64 *time)
{
	if (!time)
		return LONG_AGO;
	__u64 then = READ_ONCE(*time), age = (bpf_ktime_get_boot_ns() - then) >> TICK_BITS;
	return age < LONG_AGO ? age : LONG_AGO;
}
