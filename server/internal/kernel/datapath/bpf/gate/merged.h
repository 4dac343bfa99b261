// The kernel merges a flow's sealed packets (GRO) once a VXLAN-GPE device has the tunnel's port: see merging.go.
// But it does not note where such a batch's inner packet begins, so it could not cut it up again, to be held or forwarded.
// So a batch that is not simply delivered leaves its tunnel, and crosses a pair of links that offer no offloads:
//
//	gate_ingress ─> relay-cut ─> relay-join ─> gate_join ─> gate_ingress
//
// Each segment inherits the batch's Ethernet header and mark, and those carry the tunnel's header meanwhile.
#pragma once

#include "arrival.h"

#define CUT_INDEX 7402 // in tc_index, which no socket can set

// One word: the index of relay-cut. It is set before anything can be merged.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u32);
} cutter SEC(".maps");

// In place of the Ethernet source.
struct __attribute__((packed)) luggage {
	__be32 sender;
	__be16 slot;
};

INLINE __u32 cutter_link(void)
{
	__u32 only = 0, *link = bpf_map_lookup_elem(&cutter, &only);
	return link ? READ_ONCE(*link) : 0;
}

// cut takes an unsealed batch, which has no hops.
INLINE int cut(struct __sk_buff *skb, struct arrival *a, __u32 link)
{
	struct luggage l = {a->tunnel.ip.saddr, a->tunnel.slot};
	if (!decapsulate(skb, a->type) || bpf_skb_store_bytes(skb, ETH_ALEN, &l, sizeof(l), 0))
		return counted(DROP_REWRITE_FAILED, DROP);
	skb->mark = a->tunnel.epoch;
	skb->tc_index = CUT_INDEX;
	return counted(BATCHES_CUT, bpf_redirect(link, 0));
}

// join puts a segment back in its tunnel. Its checksum is whole, so no offload needs to know of that.
INLINE int join(struct __sk_buff *skb)
{
	struct luggage l;
	struct tunnel t;

	if (skb->tc_index != CUT_INDEX || bpf_skb_load_bytes(skb, ETH_ALEN, &l, sizeof(l)))
		return DROP;
	start_tunnel(&t, skb->len - ETH_HLEN + sizeof(t), 0);
	t.ip.saddr = l.sender;
	t.ip.daddr = bpf_htonl(settings.addr);
	t.slot = l.slot;
	t.epoch = skb->mark;
	if (bpf_skb_adjust_room(skb, sizeof(t), BPF_ADJ_ROOM_MAC, 0) || !write_frame(skb, &t))
		return counted(DROP_REWRITE_FAILED, DROP);
	skb->mark = MARK_UNSEALED;
	skb->tc_index = 0;
	return bpf_redirect(settings.link, BPF_F_INGRESS);
}
