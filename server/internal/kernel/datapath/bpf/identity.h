// Nothing replaces the filters on other links after a return to 0.1.0, so they must stand aside for a later incarnation.
#pragma once

#include "common.h"

// As in identity.go, which pins it.
struct identity {
	__u8 layout[40];
	__u64 incarnation;
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct identity);
} identity SEC(".maps");

// is_superseded is true only once this incarnation's sockets have all been destroyed.
INLINE bool is_superseded(void)
{
	__u32 only = 0;
	struct identity *id = bpf_map_lookup_elem(&identity, &only);
	return id && id->incarnation != settings.incarnation;
}
