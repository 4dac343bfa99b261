package e2e

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"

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
			if counted := f.gateway("gw2").Counters["connections_abandoned"]; lost == 0 || lost > max(total*3/4, 1) || counted != uint64(lost) {
				t.Errorf("%d of %d clients were cut off, and %d were counted", lost, total, counted)
			}
			f.MustRelay("drain", "gw1") // which is not to blame for those
		})
	}
}
