package e2e

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay"
)

type parkedEcho struct{ conn relay.Conn }

func (e parkedEcho) Save() ([]byte, error) { return nil, nil }

func (e parkedEcho) Ready() error {
	_, err := io.Copy(e.conn, e.conn)
	return err
}

func TestATargetThatEndsWhatArrivesFailsTheDrain(t *testing.T) {
	for name, total := range map[string]int{"the only client": 1, "a crowd": 2000} {
		t.Run(name, func(t *testing.T) {
			f := startOnOne(t)
			var mended atomic.Bool
			for _, gateway := range []string{"gw1", "gw2"} {
				f.listenOn(gateway, func(ln relay.Listener) {
					_ = relay.ServeParked(ln, func(c relay.Conn) (relay.Handler, error) {
						if gateway == "gw2" && !mended.Load() {
							return nil, errors.New("unknown state")
						}
						return parkedEcho{c}, nil
					})
				})
			}
			clients := f.talk(total, "", "x\n")
			f.fails(1, words("drain gw1"), "as they arrived on gw2", "clients were cut off: the server on port 7150")
			mended.Store(true)
			lost := clients.lost(t)
			t.Logf("%d of %d were lost", lost, total)
			if counted := f.gateway("gw2").Counters["connections_abandoned"]; lost == 0 || lost > max(total/20, 1) || counted != uint64(lost) {
				t.Errorf("%d of %d clients were cut off, and %d were counted", lost, total, counted)
			}
			f.MustRelay("drain", "gw1") // which is not to blame for those
		})
	}
}

// closesWhatArrives is a release that does not know the last one's state, and has no CheckState.
func closesWhatArrives(ln relay.Listener) {
	_ = relay.Serve(ln, func(relay.Conn) {})
}

func TestAReleaseThatClosesWhatArrivesGetsFewClients(t *testing.T) {
	const total = 500
	f := startOnOne(t)
	old := f.listenOn("gw1", answerLines(repeat))
	f.listenOn("gw2", closesWhatArrives)
	clients := f.talk(total, "", "x\n")

	f.fails(1, words("drain gw1"), "as they arrived on gw2")
	byDrain := clients.lost(t)

	f.listenOn("gw1", closesWhatArrives)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := old.Retire(ctx); err == nil || !strings.Contains(err.Error(), "their clients were cut off") {
		t.Errorf("Retire returned %v", err)
	}
	if byRetire := clients.lost(t) - byDrain; byDrain == 0 || byRetire == 0 || max(byDrain, byRetire) > total/10 {
		t.Errorf("of %d clients the drain cut off %d, and Retire %d", total, byDrain, byRetire)
	}
}

func TestRetireFailsThoughOnlyItsLastConnectionEnds(t *testing.T) {
	f := startOnOne(t)
	old := f.listenOn("gw1", answerLines(repeat))
	f.talk(1, "", "x\n")
	f.listenOn("gw1", closesWhatArrives)
	if err := old.Retire(t.Context()); err == nil || !strings.Contains(err.Error(), "1 connections ended as they arrived") {
		t.Errorf("Retire returned %v", err)
	}
}
