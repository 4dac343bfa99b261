package datapath

import "fmt"

// A socket that an agent destroyed looks like one that its client reset, unless
// its error is read, which clears it. The first may live on another gateway, and
// the second has bytes for its application. So agents leave a note of the first kind.

// NoteDestroyed must come before the socket with this SO_COOKIE is destroyed. From then on it is fenced, whatever its route.
func (g *Gate) NoteDestroyed(cookie uint64) error {
	if err := g.objects.Destroyed.Put(cookie, uint8(1)); err != nil {
		return fmt.Errorf("note a destroyed socket: %w", err)
	}
	return nil
}

// WasDestroyed reports whether NoteDestroyed was called, in this process or an earlier one.
func (g *Gate) WasDestroyed(cookie uint64) bool {
	return g.objects.Destroyed.Lookup(cookie, new(uint8)) == nil
}
