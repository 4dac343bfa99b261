package datapath

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A memo is what a daemon leaves for its next run. It is pinned with the maps,
// so it lasts exactly as long as they do.
const memoName = "memo"

// ReadFrontMemo decodes into v what WriteMemo last pinned, if anything.
func ReadFrontMemo(pinDir string, v any) error { return readMemo(filepath.Join(pinDir, "front"), v) }

// ReadGateMemo is ReadFrontMemo for a gate.
func ReadGateMemo(pinDir string, v any) error { return readMemo(filepath.Join(pinDir, "gate"), v) }

func readMemo(dir string, v any) error {
	return withPinned(dir, memoName, func(m *ebpf.Map) error {
		text, err := m.LookupBytes(uint32(0))
		if err == nil {
			err = json.Unmarshal(text, v)
		}
		if err != nil {
			return fmt.Errorf("read the pinned memo: %w", err)
		}
		return nil
	})
}

// WriteMemo pins v, as JSON, in place of the last memo. Calls must not overlap.
func (n *node) WriteMemo(v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	_ = n.memo.Swap(nil).Close() // a daemon that has run out of descriptors could otherwise publish nothing
	m, err := ebpf.NewMap(&ebpf.MapSpec{
		Name: memoName, Type: ebpf.Array, KeySize: 4, ValueSize: uint32(len(text)), MaxEntries: 1,
		Contents: []ebpf.MapKV{{Key: uint32(0), Value: text}},
	})
	if err != nil {
		return fmt.Errorf("make a memo: %w", err)
	}
	n.memo.Store(m)
	draft := filepath.Join(n.dir, memoName+draftSuffix)
	if err := errors.Join(os.RemoveAll(draft), m.Pin(draft)); err != nil {
		return fmt.Errorf("pin a memo: %w", err)
	}
	return os.Rename(draft, filepath.Join(n.dir, memoName))
}

// HighestEpoch returns the highest epoch in any bucket's route.
func (n *node) HighestEpoch() (highest steering.Epoch) {
	for b := range n.buckets {
		highest = max(highest, unpackRoute(n.buckets[b].Load()).Epoch)
	}
	return highest
}
