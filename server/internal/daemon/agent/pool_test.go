package agent

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestAJobThatIsHeldUpKeepsNoOtherJobWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which fails if a goroutine outlasts the stop
		var p pool
		held, done := make(chan struct{}), false
		for range 2 * maxIdle {
			p.Go(func() { <-held })
		}
		p.Go(func() { done = true })
		if synctest.Wait(); !done {
			t.Error("a job waits")
		}
		close(held)
		if synctest.Wait(); len(p.idle) != maxIdle {
			t.Errorf("%d goroutines are idle", len(p.idle))
		}
		p.stop()
	})
}

func TestAPoolSharesSocketsEvenlyAndKeepsUsersApart(t *testing.T) {
	for _, c := range []struct {
		sockets, firstUsers int
		want                []int
	}{{0, 0, nil}, {32, 32, []int{32}}, {33, 33, []int{17, 33}}, {70, 5, []int{5, 29, 53, 70}}} {
		var p pool
		var mu sync.Mutex
		var ends []int
		p.share(c.sockets, 32, func(i int) uint32 { return uint32(min(i/c.firstUsers, 1)) }, func(_, to int) {
			mu.Lock()
			defer mu.Unlock()
			ends = append(ends, to)
		})
		if slices.Sort(ends); !slices.Equal(ends, c.want) {
			t.Errorf("the runs of %+v end at %v", c, ends)
		}
		p.stop()
	}
}

func TestOneUsersSocketHoldsUpNoOthers(*testing.T) {
	users := []uint32{1, 1, 2, 2, 3}
	var others sync.WaitGroup
	others.Add(3)
	new(pool).share(len(users), socketsPerRun, func(i int) uint32 { return users[i] }, func(from, to int) {
		for _, user := range users[from:to] {
			if user == 1 {
				others.Wait()
			} else {
				others.Done()
			}
		}
	})
}
