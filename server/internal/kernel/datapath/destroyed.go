package datapath

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"
)

// A socket that an agent destroyed looks like one that its client reset, unless
// its error is read, which clears it. The first may live on another gateway, and
// the second has bytes for its application. So agents leave a note of the first kind.

// NoteDestroyed must come before the socket with this SO_COOKIE is destroyed. From then on it is fenced, whatever its route.
func (g *Gate) NoteDestroyed(cookie uint64) error {
	key, now := cookieKey(cookie), readClock(unix.CLOCK_MONOTONIC)
	err := g.objects.Destroyed.Put(key, now)
	if errors.Is(err, unix.ENOSPC) {
		err = errors.Join(g.forgetOlderHalfOfDestroyed(), g.objects.Destroyed.Put(key, now))
	}
	if err != nil {
		return fmt.Errorf("note a destroyed socket: %w", err)
	}
	return nil
}

// WasDestroyed reports whether NoteDestroyed was called, in this process or an earlier one.
func (g *Gate) WasDestroyed(cookie uint64) bool {
	return g.objects.Destroyed.Lookup(cookieKey(cookie), new(int64)) == nil
}

func (g *Gate) forgetOlderHalfOfDestroyed() error {
	type key = trieKey[[8]byte]
	noted := map[key]int64{}
	if err := forEach(g.objects.Destroyed, func(k key, at int64) { noted[k] = at }); err != nil {
		return err
	}
	keys := slices.SortedFunc(maps.Keys(noted), func(a, b key) int { return cmp.Compare(noted[a], noted[b]) })
	return deleteAll(g.objects.Destroyed, keys[:len(keys)/2])
}

func cookieKey(cookie uint64) *trieKey[[8]byte] {
	return keyOf([8]byte(binary.NativeEndian.AppendUint64(nil, cookie)))
}
