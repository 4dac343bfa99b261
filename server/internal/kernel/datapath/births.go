package datapath

import (
	"cmp"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// When two gateways have a socket for one tuple, the newer is the client's. The
// kernel does not say how old a socket is, so the gate leaves that in the socket (bpf/births.h).
//
// A handshake or a TIME_WAIT has no room for it, nor has a socket from before an upgrade been given it.
// So each agent also leaves what it knows for the next.
// A flow's hash picks one word, which has the rest of the hash above a time in
// microseconds. A later flow may take the word. The newest matter most.
// Connections have a second table, which unfinished handshakes do not touch.

const (
	birthTimeBits = 48 // four years, before or after the boot
	birthTimeMask = 1<<birthTimeBits - 1
)

// SetBirth notes when f's connection began, on CLOCK_MONOTONIC. Zero says that this is not known.
func (g *Gate) SetBirth(f steering.Flow, at time.Duration) {
	hash := g.layout.Hash(f)
	if kept := birthWord(g.keptBirths, hash); readBirth(kept, hash) != 0 {
		kept.Store(0) // it was of the tuple's last connection
	}
	writeBirth(birthWord(g.births, hash), hash, at)
}

// KeepBirth is SetBirth for a handshake that has finished. Only another such can overwrite it.
func (g *Gate) KeepBirth(f steering.Flow, at time.Duration) {
	hash := g.layout.Hash(f)
	writeBirth(birthWord(g.keptBirths, hash), hash, at)
}

// SetSocketBirth is for a socket that has moved here. If it fails, the other notes remain.
func (g *Gate) SetSocketBirth(fd int, at time.Duration) {
	_ = g.objects.SocketBirths.Put(int32(fd), at)
}

// socketBirth returns zero if f has no connection, or the caller is not in the gate's network namespace.
func (g *Gate) socketBirth(f steering.Flow) time.Duration {
	const ethernet = 14
	var frame [ethernet + flowKeySize + 8]byte
	key := f.Key()
	copy(frame[ethernet:], key[:])
	// The start of a struct __sk_buff. The link finds a socket that is bound to it, too.
	context := [11]uint32{10: g.settings.Link}
	if _, err := g.objects.GateBirth.Run(&ebpf.RunOptions{Data: frame[:], DataOut: frame[:], Context: context}); err != nil {
		return 0
	}
	return time.Duration(binary.NativeEndian.Uint64(frame[ethernet+flowKeySize:]))
}

// Birth returns what was noted, in this process or an earlier one, or else zero.
func (g *Gate) Birth(f steering.Flow) time.Duration {
	hash := g.layout.Hash(f)
	return cmp.Or(g.socketBirth(f), readBirth(birthWord(g.births, hash), hash), readBirth(birthWord(g.keptBirths, hash), hash))
}

func birthWord(table []atomic.Uint64, hash uint64) *atomic.Uint64 {
	index := hash>>32&0xffff | hash>>30&3<<16 // none of these bits is in the tag
	return &table[index%uint64(len(table))]
}

// A time may be from before this host's boot, if the connection has moved here.
func writeBirth(word *atomic.Uint64, hash uint64, at time.Duration) {
	word.Store(hash&^birthTimeMask | uint64(at.Microseconds())&birthTimeMask)
}

func readBirth(word *atomic.Uint64, hash uint64) time.Duration {
	noted := word.Load()
	if (noted^hash)&^birthTimeMask != 0 {
		return 0
	}
	const tagBits = 64 - birthTimeBits
	return time.Duration(int64(noted<<tagBits)>>tagBits) * time.Microsecond
}
