package datapath

import (
	"encoding/binary"
	"errors"
)

// The notes of bpf/host/unclosed.h end in two ways. A program on the cgroup sees a server close a socket, even while no agent runs.
// It misses one that nobody accepted, or that is outside the cgroup. The kernel tells the agent of those.

// WatchPort has the gate note every socket that sends from port, until that is closed. Only one goroutine may call it.
func (g *Gate) WatchPort(port uint16) error {
	if g.watchCloses != nil {
		if err := g.watchCloses(); err != nil {
			return err
		}
		g.watchCloses = nil
	}
	return g.objects.WatchedPorts.Put(portKey(port), uint8(1))
}

// NotesSockets reports whether any port is listed or watched.
func (g *Gate) NotesSockets() bool {
	return g.settings.HasOpenPorts != 0 || g.objects.WatchedPorts.NextKey(nil, portKey(0)) == nil
}

// NoteUnclosed notes a socket of a watched port that may never send here. It does not take the socket's lock.
func (g *Gate) NoteUnclosed(fd int, cookie uint64, port uint16) error {
	const noted = uint32(1) // of enum stage
	if err := g.objects.Stages.Put(int32(fd), noted); err != nil {
		return err
	}
	return g.objects.Unclosed.Put(cookieKey(cookie), binary.BigEndian.AppendUint16(nil, port))
}

// Unclosed returns, by SO_COOKIE, the port of each socket that has been noted
// and is not known to have been closed. Cookie zero stands for any that the gate had no room to note.
func (g *Gate) Unclosed() (map[uint64]uint16, error) {
	ports := map[uint64]uint16{}
	add := func(cookie [8]byte, port [2]byte) {
		ports[binary.NativeEndian.Uint64(cookie[:])] = binary.BigEndian.Uint16(port[:])
	}
	var unnoted [2]byte
	err := errors.Join(forEachInTrie(g.objects.Unclosed, add), g.objects.Unnoted.Lookup(uint32(0), &unnoted))
	if unnoted != [2]byte{} {
		add([8]byte{}, unnoted)
	}
	return ports, err
}

// NoteClosed takes a socket out of [Gate.Unclosed].
func (g *Gate) NoteClosed(cookie uint64) error {
	if cookie == 0 {
		return g.objects.Unnoted.Put(uint32(0), uint16(0))
	}
	return deleteIfPresent(g.objects.Unclosed, cookieKey(cookie))
}
