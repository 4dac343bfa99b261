package hold

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACheckedStateIsUsedOnceAndOnlyWhileItIsFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Proxy
		saved, _ := state{Socket: socketState{Target: []byte("/a"), HangUpAt: after(time.Second)}}.marshal()
		arrive := func(wait time.Duration) state {
			if err := p.checkState(saved); err != nil {
				t.Fatal(err)
			}
			time.Sleep(wait)
			s, err := p.stateOf(saved)
			if err != nil {
				t.Fatal(err)
			}
			return s
		}
		first := arrive(time.Millisecond)
		if left := time.Until(first.Socket.HangUpAt.Time); left != time.Second-time.Millisecond {
			t.Errorf("it was parsed again: %v are left", left)
		}
		if twin, _ := p.stateOf(saved); &twin.Socket.Target[0] == &first.Socket.Target[0] {
			t.Error("two connections share a state")
		}
		if left := time.Until(arrive(time.Minute).Socket.HangUpAt.Time); left != time.Second {
			t.Errorf("a long freeze has left its client %v", left)
		}

		_ = p.checkState(saved)
		p.log.Add(1)
		if _, err := p.stateOf(saved); err == nil {
			t.Error("a state of the last log was taken")
		}
	})
}
