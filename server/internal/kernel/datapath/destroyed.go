package datapath

import (
	"fmt"

	"github.com/cilium/ebpf"
)

// A socket that an agent destroyed looks like one that its client reset, unless
// its error is read, which clears it. The first may live on another gateway, and
// the second has bytes for its application. So agents leave a note of the first kind.
var destroyedSpec = ebpf.MapSpec{Name: "destroyed", Type: ebpf.LRUHash, KeySize: 8, ValueSize: 1, MaxEntries: 1 << 16, Pinning: ebpf.PinByName}

func (g *Gate) openDestroyed() (err error) {
	if g.destroyed, err = ebpf.NewMapWithOptions(destroyedSpec.Copy(), ebpf.MapOptions{PinPath: g.dir}); err != nil {
		return fmt.Errorf("open the notes of destroyed sockets: %w", err)
	}
	g.onClose(g.destroyed.Close)
	return nil
}

// NoteDestroyed must come before the socket with this SO_COOKIE is destroyed.
func (g *Gate) NoteDestroyed(cookie uint64) error {
	if err := g.destroyed.Put(cookie, uint8(1)); err != nil {
		return fmt.Errorf("note a destroyed socket: %w", err)
	}
	return nil
}

// WasDestroyed reports whether NoteDestroyed was called, in this process or an earlier one.
func (g *Gate) WasDestroyed(cookie uint64) bool { return g.destroyed.Lookup(cookie, new(uint8)) == nil }
