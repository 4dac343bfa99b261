//go:build linux

package worker_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/relaytest"
)

const crowd = 100

// Each of these greets its client, and waits for a move.
var waysToHear = map[string]func(relay.Conn) bool{
	"Read": func(c relay.Conn) bool {
		_ = write(c, []byte{1})
		return errors.Is(readError(c), relay.ErrMoving)
	},
	"Moving": func(c relay.Conn) bool {
		c.Moving()
		_ = write(c, []byte{1})
		return errors.Is(readError(c), relay.ErrMoving)
	},
}

func askACrowd(t *testing.T, hear func(relay.Conn) bool, answer func(relay.Conn)) (*relaytest.Handoff, relay.Listener) {
	f := relaytest.New(t)
	a, b := f.Listen(), f.Listen()
	serve(func(c relay.Conn) {
		if hear(c) {
			answer(c)
		}
	}, a, b)
	for range crowd {
		expect(t, f.Dial(a), []byte{1})
	}
	return f.Ask(a), b
}

func TestAServerThatClosesOnAMoveLosesOnlyOneClient(t *testing.T) {
	for name, hear := range waysToHear {
		t.Run(name, func(t *testing.T) {
			lost, began := make(chan error, crowd), time.Now()
			h, _ := askACrowd(t, hear, func(c relay.Conn) { lost <- c.Close() })
			check(t, <-lost)
			wantReason(t, h.Abort(), "would stop a drain")
			most := 1
			for range time.Since(began) / (250 * time.Millisecond) { // if this host has stalled
				most = min(17*most, crowd)
			}
			if n := 1 + len(lost); n > most {
				t.Errorf("it cut off %d of %d", n, crowd)
			}
		})
	}
}

func TestASoundServersFirstHandoffMovesWhole(t *testing.T) {
	for name, hear := range waysToHear {
		t.Run(name, func(t *testing.T) {
			h, b := askACrowd(t, hear, func(c relay.Conn) { _ = c.Handoff(nil) })
			check(t, h.MoveTo(b))
		})
	}
}

func TestHandlersThatAreSlowOnTrialKeepNoOthersFromMoving(t *testing.T) {
	var told atomic.Int32
	var others sync.WaitGroup
	others.Add(crowd - 2)
	h, b := askACrowd(t, waysToHear["Read"], func(c relay.Conn) {
		if told.Add(1) <= 2 {
			others.Wait()
		} else {
			defer others.Done()
		}
		_ = c.Handoff(nil)
	})
	check(t, h.MoveTo(b))
}

func TestAConnectionThatIsSeldomFreeMovesAfterAnotherHasFailedItsTrial(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	h := s.Ask(s.a)
	wantError(t, readError(s.server), relay.ErrMoving)
	check(t, s.server.Close())
	wantReason(t, h.Abort(), "would stop a drain")

	_, busy := pile{}.connect(t, s.Fleet, s.a)
	eventually(t, "it to be told", func() bool {
		release := busy.Stay()
		s.Ask(s.a).Withdraw()
		release()
		return worker.Told(busy)
	})
}

// keepAMoveWaiting returns the servers of two connections whose Stays have done so, and have ended together.
func keepAMoveWaiting(t *testing.T) (first, second relay.Conn) {
	s := newScene(t, relay.ListenConfig{})
	_, second = pile{}.connect(t, s.Fleet, s.a)
	defer second.Stay()()
	defer s.server.Stay()()
	s.Ask(s.a).Withdraw()
	return s.server, second
}

func TestStaysThatEndTogetherAllBeginTheirMoves(t *testing.T) {
	if first, second := keepAMoveWaiting(t); worker.Told(first) != worker.Told(second) {
		t.Error("only one was told")
	}
}

func TestAServerThatClosesAfterEachStayLosesOnlyOneClient(t *testing.T) {
	bug := testkit.KnownBug(t, "V26")
	if first, second := keepAMoveWaiting(t); worker.Told(first) && worker.Told(second) {
		bug.Errorf("both were told before either had answered")
	}
}
