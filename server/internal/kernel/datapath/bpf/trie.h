// A hash map takes 16 bytes for each entry that it could hold. A trie takes nothing while it is empty, and is then
// the quicker to search. So a map that is nearly always empty, but may have to be large, is a trie of whole keys. See trie.go.
#pragma once

#include <linux/bpf.h>

#include <bpf/bpf_helpers.h>

#define TRIE(key_type, value_type, most)                                                \
	struct {                                                                        \
		__uint(type, BPF_MAP_TYPE_LPM_TRIE);                                    \
		__uint(map_flags, BPF_F_NO_PREALLOC);                                   \
		__uint(max_entries, most);                                              \
		struct __attribute__((packed)) { __u32 bits; key_type whole; } *key;    \
		__type(value, value_type);                                              \
	}

// in_trie calls a map's helper with a copy of the key, which has its length before it.
#define in_trie(helper, map, k, ...)                                                            \
	({                                                                                      \
		struct { __u32 padding, bits; typeof(k) whole; } copy = {0, 8 * sizeof(k), k};  \
		helper(map, &copy.bits, ##__VA_ARGS__);                                         \
	})

#define trie_find(map, k) in_trie(bpf_map_lookup_elem, map, k)
#define trie_put(map, k, value) in_trie(bpf_map_update_elem, map, k, value, BPF_ANY)
#define trie_delete(map, k) in_trie(bpf_map_delete_elem, map, k)
