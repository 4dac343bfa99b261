package datapath

import (
	"encoding/binary"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// Hearing returns a number that changes whenever f's socket gets a segment that fits it, from the first
// call on, while it is a straggler or its bucket is quiet. It is zero if f has no connection.
func (g *Gate) Hearing(f steering.Flow) uint32 {
	return uint32(g.askSocket(f, 0))
}

// PlanKeepalive makes a keepalive of such a socket's next bare acknowledgement. It reports whether f has a connection.
func (g *Gate) PlanKeepalive(f steering.Flow) bool {
	return g.askSocket(f, 1) != 0
}

// askSocket returns zero if f has no connection, or the caller is not in the gate's network namespace.
func (g *Gate) askSocket(f steering.Flow, question uint64) uint64 {
	const ethernet = 14
	var frame [ethernet + flowKeySize + 8]byte
	key, word := f.Key(), frame[ethernet+flowKeySize:]
	copy(frame[ethernet:], key[:])
	binary.NativeEndian.PutUint64(word, question)
	// The start of a struct __sk_buff. The link finds a socket that is bound to it, too.
	context := [11]uint32{10: g.settings.Link}
	if _, err := g.objects.GateHearing.Run(&ebpf.RunOptions{Data: frame[:], DataOut: frame[:], Context: context}); err != nil {
		return 0
	}
	return binary.NativeEndian.Uint64(word)
}
