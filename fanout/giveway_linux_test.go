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
	const inputs, turnsEach = 100, 20
	turns := 0
	for sent := int32(1); sent <= inputs; sent++ {
		if _, err := w.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		for ; heard.Load() < sent; turns++ {
			giveWay()
		}
	}
	if turns > inputs*turnsEach {
		t.Errorf("%d inputs took %d turns", inputs, turns)
	}
}
