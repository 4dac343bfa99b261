package datapath

// A held frame travels
//
//	gate -> TAP -> collect -> its slot's queue -> release -> TAP -> gate
//
// and the gate then decides afresh, so nothing here needs to understand it.

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	maxSlotBytes = 16 << 20
	maxHeldBytes = 256 << 20

	// collectBatch is how many frames are read before others get a turn at the lock.
	collectBatch = 64
	// maxCatchUp is how many fresh frames a release queues behind the held
	// ones. A sender that outruns the replay would never let it finish.
	maxCatchUp = 1024

	maxFrame = 1 << 17
	// Where struct tunnel of bpf/packet/tunnel.h has its slot, and SLOT_HELD.
	slotOffset = 14 + 20 + 8 + 2
	slotHeld   = 0x8000
)

// A hold keeps the frames that the gate diverts during handoffs.
type hold struct {
	tap     *tap
	records []record
	stopped chan struct{}
	backlog backlogWaiter

	// turns order the changes to each slot's phase. They are taken before mu.
	turns [steering.Slots]sync.Mutex

	mu     sync.Mutex // held from reading a frame to queueing it, which keeps their order
	buf    []byte
	queues [steering.Slots]queue
	bytes  int

	replayed, slotFull, holdFull, replayFailed atomic.Uint64
}

type queue struct {
	frames [][]byte
	bytes  int
}

func startHold(t *tap, records []record, kept [][]byte) *hold {
	h := &hold{tap: t, records: records, stopped: make(chan struct{}), buf: make([]byte, maxFrame)}
	for i := range records {
		records[i].replaying.Store(0) // the last agent may have died in a release
	}
	for _, frame := range kept {
		h.admit(frame)
	}
	go h.run()
	return h
}

func (h *hold) run() {
	defer close(h.stopped)
	// Read waits for the TAP whenever the function returns false. Only stop makes it fail.
	for h.tap.poller.Read(func(uintptr) bool { return h.collect() }) == nil {
	}
}

func (h *hold) stop() error {
	err := h.tap.file.SetReadDeadline(time.Unix(1, 0))
	if err == nil {
		<-h.stopped
	}
	return err
}

// collect takes a batch of frames from the TAP, and reports whether there may be more.
func (h *hold) collect() (more bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for range collectBatch {
		frame, ok := h.tap.read(h.buf)
		if !ok {
			return false
		}
		h.admit(frame)
	}
	return true
}

// collectAll takes every frame that was in the TAP when it was called.
func (h *hold) collectAll() {
	for range tapQueue / collectBatch {
		if !h.collect() {
			return
		}
	}
}

// admit queues a frame, unless its hold ended while it was on the way here.
func (h *hold) admit(frame []byte) {
	slot, ok := slotOf(frame)
	if !ok || !keepsFrames {
		return
	}
	r, q := &h.records[slot], &h.queues[slot]
	switch {
	case !holds(r.loadPhase()) && r.replaying.Load() == 0:
		h.replay(frame)
	case q.bytes+len(frame) > maxSlotBytes:
		h.slotFull.Add(1)
	case h.bytes+len(frame) > maxHeldBytes:
		h.holdFull.Add(1)
	default:
		q.frames = append(q.frames, bytes.Clone(frame))
		q.bytes += len(frame)
		h.bytes += len(frame)
	}
}

// slotOf fails for a frame that the gate did not send.
func slotOf(frame []byte) (steering.Slot, bool) {
	if len(frame) < slotOffset+2 {
		return 0, false
	}
	slot := binary.BigEndian.Uint16(frame[slotOffset:]) ^ slotHeld
	return steering.Slot(slot), slot < steering.Slots
}

func (h *hold) setPhase(slot steering.Slot, p steering.Phase) {
	h.turns[slot].Lock()
	defer h.turns[slot].Unlock()

	r := &h.records[slot]
	if holds(p) || !holds(r.loadPhase()) {
		r.phase.Store(uint32(p))
		return
	}
	r.replaying.Store(1)
	r.phase.Store(uint32(p))
	h.release(slot)
}

// release replays a slot's frames, then those that the gate held meanwhile so
// that they would not overtake, and then lets packets through directly.
func (h *hold) release(slot steering.Slot) {
	n := h.flush(slot)
	for fresh := 0; n > 0 && fresh < maxCatchUp; fresh += n {
		n = h.flush(slot)
	}
	h.records[slot].replaying.Store(0)
	h.replayQueue(slot)
	h.collectAll()
}

func (h *hold) flush(slot steering.Slot) int {
	h.collectAll()
	return h.replayQueue(slot)
}

// replayQueue replays outside the lock, so that a long queue delays no other slot.
func (h *hold) replayQueue(slot steering.Slot) int {
	h.mu.Lock()
	q := h.queues[slot]
	h.queues[slot] = queue{}
	h.bytes -= q.bytes
	h.mu.Unlock()

	inOrder(len(q.frames), &h.backlog, func(i int) { h.replay(q.frames[i]) })
	return len(q.frames)
}

func (h *hold) replay(frame []byte) {
	if err := h.tap.write(frame); err != nil {
		h.replayFailed.Add(1)
		return
	}
	if h.replayed.Add(1)%shortBacklog == 0 { // here, since frames that come late are replayed one by one
		h.backlog.await()
	}
}

func (h *hold) addCounters(counters map[string]uint64) (err error) {
	counters["replayed"] = h.replayed.Load()
	counters["drop_slot_full"] = h.slotFull.Load()
	counters["drop_hold_full"] = h.holdFull.Load()
	counters["drop_replay_failed"] = h.replayFailed.Load()
	counters["drop_tap"], err = h.tap.dropped()
	return err
}
