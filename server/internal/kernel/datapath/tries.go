package datapath

import "github.com/tidewater/relay/server/internal/kernel/repair"

// A heldTry is struct held_try of bpf/handoff/tries.h.
type heldTry struct {
	Handoff             uint64
	Seq                 uint32
	Length, WantsAnswer uint16
	Frame               [1600]byte
}

// eachTry gives a nil frame for one whose hold has ended.
func (g *Gate) eachTry(visit func(hash uint64, frame []byte)) error {
	if first, err := g.objects.HeldTries.NextKeyBytes(nil); first == nil { // which spares a large buffer
		return err
	}
	holding := map[uint64]bool{}
	for i := range g.records {
		if r := &g.records[i]; holds(r.loadPhase()) {
			holding[r.id.Load()] = true
		}
	}
	return forEachInTrie(g.objects.HeldTries, func(hash uint64, t heldTry) {
		if holding[t.Handoff] {
			visit(hash, t.Frame[:t.Length])
		} else {
			visit(hash, nil)
		}
	})
}

// keptTries returns the frames that were held for an earlier agent.
func (g *Gate) keptTries() (frames [][]byte, err error) {
	const inner = 14 + TunnelOverhead
	err = g.eachTry(func(_ uint64, frame []byte) {
		if len(frame) > inner {
			repair.CompleteChecksum(frame[inner:])
			frames = append(frames, frame)
		}
	})
	return frames, err
}

func (g *Gate) sweepTries() (changed bool, _ error) {
	var over []trieKey[uint64]
	err := g.eachTry(func(hash uint64, frame []byte) {
		if frame == nil {
			over = append(over, *keyOf(hash))
		}
	})
	if err != nil {
		return false, err
	}
	return false, deleteAll(g.objects.HeldTries, over)
}
