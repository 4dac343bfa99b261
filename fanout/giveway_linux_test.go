package fanout

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestGivingWayRunsAGoroutineWhoseInputHasCome(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	defer r.Close()
	var heard atomic.Int32
	go func() {
		for p := make([]byte, 1); ; heard.Add(1) {
			if _, err := r.Read(p); err != nil {
				return
			}
		}
	}()
	// Without it, the runtime would find one input in 10 ms, and thousands of turns would pass before each.
	// The same befalls an input that the runtime's own thread finds just before it loses its core.
	const inputs, turnsEach, unlucky = 100, 5, 5
	var late []int
	for sent := int32(1); sent <= inputs; sent++ {
		if _, err := w.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		turns := 0
		for ; heard.Load() < sent; turns++ {
			giveWay()
		}
		if turns > turnsEach {
			late = append(late, turns)
		}
	}
	if len(late) > unlucky {
		t.Errorf("of %d inputs, some took %v turns", inputs, late)
	}
}
