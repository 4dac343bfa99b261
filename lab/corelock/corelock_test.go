package corelock

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func mustTake(t *testing.T, dir string, usable []int, n int) *Hold {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	h, err := take(ctx, dir, usable, n)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(h.Release)
	return h
}

// wouldWait looks once, since its context has ended.
func wouldWait(dir string, usable []int, n int) bool {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	h, err := take(ctx, dir, usable, n)
	if err == nil {
		h.Release()
	}
	return errors.Is(err, context.Canceled)
}

func TestARequestForTooManyTakesWhatThereIs(t *testing.T) {
	if h := mustTake(t, t.TempDir(), []int{3, 5}, 8); !slices.Equal(h.Cores, []int{3, 5}) {
		t.Errorf("it took %v", h.Cores)
	}
}

func TestABigRequestIsNotOvertaken(t *testing.T) {
	dir, mask := t.TempDir(), []int{0, 1, 2}
	first := mustTake(t, dir, mask, 1)
	served := make(chan error)
	go func() {
		h, err := take(t.Context(), dir, mask, 3)
		if err == nil {
			h.Release()
		}
		served <- err
	}()
	for len(awaitedBefore(dir, filepath.Join(dir, "z"))) == 0 {
		time.Sleep(time.Millisecond)
	}
	if !wouldWait(dir, mask, 1) {
		t.Error("a later request took a core that the big one waits for")
	}
	if h := mustTake(t, dir, []int{2, 3}, 1); h.String() != "3" {
		t.Errorf("a request that could use another core took %v", h)
	}
	first.Release()
	if err := <-served; err != nil {
		t.Error(err)
	}
}

func TestAWaiterThatDiedKeepsNobodyWaiting(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "waiting-0"), []byte("[0]"), 0o644); err != nil {
		t.Fatal(err)
	}
	if wouldWait(dir, []int{0}, 1) {
		t.Error("its place in the queue was kept")
	}
}

func TestOverlappingRequestsAllEndAndShareNoCore(t *testing.T) {
	dir := t.TempDir()
	var taken [6]atomic.Bool
	var running sync.WaitGroup
	for i := range 24 {
		running.Go(func() {
			h, err := take(t.Context(), dir, []int{i % 6, (i + 1) % 6, (i + 2) % 6, (i + 3) % 6}, 1+i%4)
			if err != nil {
				t.Error(err)
				return
			}
			defer h.Release()
			for _, core := range h.Cores {
				if taken[core].Swap(true) {
					t.Errorf("core %d was taken twice", core)
				}
				defer taken[core].Store(false)
			}
			time.Sleep(10 * time.Millisecond)
		})
	}
	running.Wait()
}

func TestACommandIsConfinedAndHasLocksOfItsOwn(t *testing.T) {
	t.Setenv(dirVariable, t.TempDir())
	h, err := Take(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	defer h.Release()
	cmd, err := h.Command(t.Context(), "sh", "-c", "grep Cpus_allowed_list /proc/self/status; echo $"+dirVariable)
	if err != nil {
		t.Fatal(err)
	}
	out, err := cmd.Output()
	said := strings.Fields(string(out))
	if err != nil || len(said) != 3 || said[1] != h.String() {
		t.Fatalf("with core %v: %v: %s", h, err, out)
	}
	if wouldWait(said[2], h.Cores, 1) {
		t.Error("the command would wait for its own core")
	}
}
