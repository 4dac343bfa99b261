package agent

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestALaneThatIsHeldUpKeepsNoOtherJobWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which fails if a lane outlasts the stop
		var ls lanes
		held, done := make(chan struct{}), false
		for range 2 * maxIdleLanes {
			ls.Go(func() { <-held })
		}
		ls.Go(func() { done = true })
		if synctest.Wait(); !done {
			t.Error("a job waits")
		}
		close(held)
		if synctest.Wait(); len(ls.idle) != maxIdleLanes {
			t.Errorf("%d lanes are idle", len(ls.idle))
		}
		ls.stop()
	})
}

func TestLanesShareSocketsEvenlyAndKeepUsersApart(t *testing.T) {
	for _, c := range []struct {
		sockets, firstUsers int
		want                []int
	}{{0, 0, nil}, {32, 32, []int{32}}, {33, 33, []int{17, 33}}, {70, 5, []int{5, 29, 53, 70}}} {
		var ls lanes
		var mu sync.Mutex
		var ends []int
		ls.share(c.sockets, func(i int) uint32 { return uint32(min(i/c.firstUsers, 1)) }, func(_, to int) {
			mu.Lock()
			defer mu.Unlock()
			ends = append(ends, to)
		})
		if slices.Sort(ends); !slices.Equal(ends, c.want) {
			t.Errorf("the runs of %+v end at %v", c, ends)
		}
		ls.stop()
	}
}

func TestOneUsersSocketHoldsUpNoOthers(*testing.T) {
	users := []uint32{1, 1, 2, 2, 3}
	var others sync.WaitGroup
	others.Add(3)
	new(lanes).share(len(users), func(i int) uint32 { return users[i] }, func(from, to int) {
		for _, user := range users[from:to] {
			if user == 1 {
				others.Wait()
			} else {
				others.Done()
			}
		}
	})
}
