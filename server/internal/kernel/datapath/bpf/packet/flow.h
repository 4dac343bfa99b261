// Flows and their hash.
#pragma once

#include "../egress/addresses.h"

// steering.FlowKey
struct flow {
	union address client;
	union address service;
	__be16 client_port;
	__be16 service_port;
	__u32 zero;
};

INLINE __u64 rotate(__u64 x, int bits) { return x << bits | x >> (64 - bits); }

INLINE void sip_round(__u64 v[4])
{
	v[0] += v[1];
	v[2] += v[3];
	v[1] = rotate(v[1], 13) ^ v[0];
	v[3] = rotate(v[3], 16) ^ v[2];
	v[0] = rotate(v[0], 32);
	v[2] += v[1];
	v[0] += v[3];
	v[1] = rotate(v[1], 17) ^ v[2];
	v[3] = rotate(v[3], 21) ^ v[0];
	v[2] = rotate(v[2], 32);
}

INLINE void sip_absorb(__u64 v[4], __u64 word)
{
	v[3] ^= word;
	sip_round(v);
	sip_round(v);
	v[0] ^= word;
}

INLINE void sip_start_with(__u64 v[4], __u64 k0, __u64 k1)
{
	v[0] = k0 ^ 0x736f6d6570736575;
	v[1] = k1 ^ 0x646f72616e646f6d;
	v[2] = k0 ^ 0x6c7967656e657261;
	v[3] = k1 ^ 0x7465646279746573;
}

INLINE void sip_start(__u64 v[4]) { sip_start_with(v, settings.hash_key[0], settings.hash_key[1]); }

// sip_finish_with takes the message's last bytes, with its length in the top one.
INLINE __u64 sip_finish_with(__u64 v[4], __u64 last)
{
	sip_absorb(v, last);
	v[2] ^= 0xff;
	sip_round(v);
	sip_round(v);
	sip_round(v);
	sip_round(v);
	return v[0] ^ v[1] ^ v[2] ^ v[3];
}

INLINE __u64 sip_finish(__u64 v[4], __u64 length) { return sip_finish_with(v, length << 56); }

// flow_hash is SipHash-2-4 of all but a leg's column, and must agree with steering.Layout.Hash.
INLINE __u64 flow_hash(const struct flow *f)
{
	__u64 taken = 0, column = 0;
	if (has_egress()) {
		__u64 bits = column_bits(&f->service);
		taken = bits & (bpf_ntohl(f->service.word[3]) | (__u64)bpf_ntohs(f->service_port) << 32);
		column = spread(bits, taken);
	}
	// To finish is to absorb the length and two zeros. A loop is quicker than eight times the code, which is seldom in the cache.
	__u64 v[4], words[8] = {
		f->client.half[0], f->client.half[1], f->service.half[0], f->service.half[1] ^ (__u64)bpf_htonl(taken) << 32,
		f->client_port | (__u64)(f->service_port ^ bpf_htons(taken >> 32)) << 16, sizeof(*f) << 56,
	};
	sip_start(v);
#pragma nounroll
	for (__u64 i = 0; i < 8; i++) {
		v[2] ^= 0xffULL << 48 >> i * 8 & 0xff; // before the first zero
		sip_absorb(v, words[i]);
	}
	return v[0] ^ v[1] ^ v[2] ^ v[3] ^ column;
}
