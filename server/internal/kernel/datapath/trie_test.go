package datapath

import (
	"errors"
	"testing"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// The core counts keys, and so takes a write to one that is there for free. Old kernels do not.
func TestAnEntryOfAFullTrieCanBeReplaced(t *testing.T) {
	m, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.LPMTrie, Flags: unix.BPF_F_NO_PREALLOC, KeySize: 8, ValueSize: 4, MaxEntries: 2})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	keys := []trieKey[uint32]{*keyOf(uint32(1)), *keyOf(uint32(2))}
	err = errors.Join(putAllInTrie(m, keys, []uint32{1, 2}), putAllInTrie(m, keys, []uint32{3, 4}), putInTrie(m, &keys[0], uint32(5)))
	if err != nil {
		t.Fatal(err)
	}
	if err := putInTrie(m, keyOf(uint32(3)), uint32(6)); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("a third key gave %v", err)
	}
	for i, want := range []uint32{5, 4} {
		var got uint32
		if err := m.Lookup(&keys[i], &got); got != want {
			t.Errorf("key %d has %d, want %d (%v)", i, got, want, err)
		}
	}
}
