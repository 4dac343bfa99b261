package datapath

import (
	"errors"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A trieKey is the key of a map of bpf/trie.h. K must need no padding.
type trieKey[K any] struct {
	Bits  uint32
	Whole K
}

func keyOf[K any](whole K) *trieKey[K] { return &trieKey[K]{8 * uint32(unsafe.Sizeof(whole)), whole} }

type flowTrieKey = trieKey[steering.FlowKey]

func flowKeys(flows []steering.Flow) []flowTrieKey {
	keys := make([]flowTrieKey, len(flows))
	for i, f := range flows {
		keys[i] = *keyOf(f.Key())
	}
	return keys
}

// forEachInTrie may visit an entry twice, if another is deleted meanwhile.
func forEachInTrie[K, V any](m *ebpf.Map, visit func(K, V)) error {
	return forEach(m, func(key trieKey[K], value V) { visit(key.Whole, value) })
}

// putInTrie may replace an entry of a full trie. On kernels from before December 2024 that takes two steps, between which the key is absent.
func putInTrie[K any](m *ebpf.Map, key *trieKey[K], value any) error {
	err := m.Put(key, value)
	if errors.Is(err, unix.ENOSPC) && m.Delete(key) == nil {
		return m.Put(key, value)
	}
	return err
}

// putAllInTrie is putInTrie in a batch.
func putAllInTrie[K, V any](m *ebpf.Map, keys []trieKey[K], values []V) error {
	if len(keys) == 0 {
		return nil
	}
	_, err := m.BatchUpdate(keys, values, nil)
	if !errors.Is(err, unix.ENOSPC) {
		return err
	}
	for i := range keys {
		if err := putInTrie(m, &keys[i], &values[i]); err != nil {
			return err
		}
	}
	return nil
}

// deleteAll skips the keys that m lacks.
func deleteAll[K any](m *ebpf.Map, keys []K) error {
	for len(keys) > 0 {
		done, err := m.BatchDelete(keys, nil)
		if !errors.Is(err, ebpf.ErrKeyNotExist) {
			return err
		}
		keys = keys[done+1:]
	}
	return nil
}

func emptyTrie[K, V any](m *ebpf.Map) error {
	var keys []trieKey[K]
	err := forEach(m, func(key trieKey[K], _ V) { keys = append(keys, key) })
	return errors.Join(err, deleteAll(m, keys))
}
