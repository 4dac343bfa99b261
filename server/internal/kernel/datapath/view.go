package datapath

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A View is a copy of a gate's routes and records. The gate runs on while it is
// made, so a record may be newer than the route that points at it.
type View struct {
	Incarnation uint64
	MayReset    bool // its agent has lately seen that it has no successor
	Buckets     map[steering.Bucket]steering.Route
	Flows       map[steering.Flow]steering.Route
	Records     map[steering.Slot]steering.Record
	Ended       []steering.Ended

	// Since boot: when its right to reset ends, and when its clock last leapt against a node's, or first met one.
	ResetsUntil, Leapt time.Duration
}

// A recordCopy is a [record] that is not shared.
type recordCopy struct {
	ID, Incarnation   uint64
	Phase, Peer, _, _ uint32
}

// ViewGate reads what a gate has pinned. It changes nothing, and needs no agent.
func ViewGate(pinDir string) (View, error) {
	dir := filepath.Join(pinDir, "gate")
	v := View{Buckets: map[steering.Bucket]steering.Route{}, Flows: map[steering.Flow]steering.Route{}, Records: map[steering.Slot]steering.Record{}}
	err := errors.Join(
		readPinned(dir, "identity", func(_ uint32, id identity) { v.Incarnation = id.Incarnation }),
		readPinned(dir, "lease", func(_ uint32, l [unsafe.Sizeof(lease{})]byte) {
			v.ResetsUntil = time.Duration(binary.NativeEndian.Uint64(l[unsafe.Offsetof(lease{}.resetsUntil):]))
			v.Leapt = time.Duration(binary.NativeEndian.Uint64(l[unsafe.Offsetof(lease{}.leapt):]))
			v.MayReset = readClock(unix.CLOCK_BOOTTIME) < int64(v.ResetsUntil)
		}),
		readPinned(dir, "buckets", func(b steering.Bucket, word uint64) { v.Buckets[b] = unpackRoute(word) }),
		readPinned(dir, "flows", func(key flowTrieKey, word uint64) { v.Flows[key.Whole.Flow()] = unpackRoute(word) }),
		readPinned(dir, "ended", func(key flowTrieKey, a lastAck) { v.Ended = append(v.Ended, a.ended(key.Whole)) }),
		readPinned(dir, "records", func(slot uint32, r recordCopy) {
			peer := steering.Peer{Addr: unpackAddr(r.Peer), Incarnation: r.Incarnation}
			v.Records[steering.Slot(slot)] = steering.Record{Phase: steering.Phase(r.Phase), ID: r.ID, Peer: peer}
		}),
	)
	return v, err
}

func readPinned[K, V any](dir, name string, visit func(K, V)) error {
	m, err := ebpf.LoadPinnedMap(filepath.Join(dir, name), &ebpf.LoadPinOptions{ReadOnly: true})
	if err != nil {
		return fmt.Errorf("open the gate's %s: %w", name, err)
	}
	defer m.Close()
	return forEach(m, visit)
}
