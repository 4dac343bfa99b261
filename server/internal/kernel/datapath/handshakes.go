package datapath

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/ringbuf"

	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	flowKeySize = len(steering.FlowKey{})
	// noteSize is the ring's own header, and struct handshake of bpf/gate_maps.h.
	noteSize = 8 + flowKeySize + 8
)

// A handshakeLog reads the gate's notes of SYN-ACKs.
type handshakeLog struct {
	overflow *atomic.Uint64

	mu   sync.Mutex
	ring *ringbuf.Reader
	note ringbuf.Record
}

func openHandshakeLog(n *node, notes, overflow *ebpf.Map) (*handshakeLog, error) {
	flag, err := share[atomic.Uint64](n, overflow)
	if err != nil {
		return nil, err
	}
	ring, err := ringbuf.NewReader(notes)
	if err != nil {
		return nil, fmt.Errorf("open the ring of handshakes: %w", err)
	}
	n.onClose(ring.Close)
	ring.SetDeadline(time.Unix(1, 0)) // never wait
	return &handshakeLog{overflow: &flag[0], ring: ring}, nil
}

// Handshakes calls visit for every SYN-ACK that the gate has noted since the
// last call, by this process or an earlier one. cookie means that the
// handshake has no request socket, and at is on CLOCK_MONOTONIC. lost means that some notes are missing.
//
// A SYN-ACK is noted before it is judged, so a call made after a hold began
// reports all that got out, and perhaps some that were fenced.
func (g *Gate) Handshakes(visit func(f steering.Flow, cookie bool, at time.Duration)) (lost bool) {
	l := g.handshakes
	l.mu.Lock()
	defer l.mu.Unlock()

	// Counting first means that a flood of SYNs cannot keep the caller here.
	for range l.ring.AvailableBytes() / noteSize {
		if err := l.ring.ReadInto(&l.note); err != nil {
			return true
		}
		key, at := l.note.RawSample[:flowKeySize], binary.LittleEndian.Uint64(l.note.RawSample[flowKeySize:])
		visit(steering.FlowKey(key).Flow(), at&1 != 0, time.Duration(at))
	}
	bypassed := g.bypassed.Swap(false)
	return l.overflow.Swap(0) != 0 || bypassed
}

// FenceSynAcks lets no SYN-ACK out for flows, in place of those of the last call, by this process or an earlier one.
func (g *Gate) FenceSynAcks(flows []steering.Flow) error {
	var err error
	if g.undecided == nil {
		err = emptyTrie[steering.FlowKey, uint32](g.objects.Undecided)
	} else {
		err = deleteAll(g.objects.Undecided, g.undecided)
	}
	g.undecided = flowKeys(flows)
	if err == nil && len(flows) > 0 {
		_, err = g.objects.Undecided.BatchUpdate(g.undecided, make([]uint32, len(flows)), nil)
	}
	if err != nil {
		return fmt.Errorf("fence the SYN-ACKs of %d flows: %w", len(flows), err)
	}
	return nil
}

// Reserve drops every SYN for f but a repeat of the last, until a time on CLOCK_MONOTONIC or until a handshake finishes there. Zero ends that.
func (g *Gate) Reserve(f steering.Flow, until time.Duration) (err error) {
	if key := keyOf(f.Key()); until == 0 {
		err = g.objects.Reserved.Delete(key)
	} else {
		err = putInTrie(g.objects.Reserved, key, &until)
	}
	if err != nil && !errors.Is(err, ebpf.ErrKeyNotExist) {
		return fmt.Errorf("reserve %v: %w", f, err)
	}
	return nil
}

// ReserveNone undoes every [Gate.Reserve], by this process or an earlier one.
func (g *Gate) ReserveNone() error {
	return emptyTrie[steering.FlowKey, time.Duration](g.objects.Reserved)
}
