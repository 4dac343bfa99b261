package edge

import (
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/edge/pool"
)

func TestARetiredBackendsClientsAreSentAwayNoFasterThanItsRate(t *testing.T) {
	const clients, perSecond = 11, 20
	w := newWorld(t, kind{}).start()
	var leaving []peer
	for range clients {
		client, backend := w.dial(), w.accept()
		carries(t, client, backend)
		leaving = append(leaving, client, backend)
	}
	old := w.backend.Addr().String()
	w.backend = listen(t)
	w.route.Backends = []pool.Entry{{Address: old, Retire: perSecond}, {Address: w.backend.Addr().String()}}
	check(t, w.there.edge.Apply([]Route{w.route}))

	began := time.Now()
	w.move() // so they come after the reload
	client, backend := w.dial(), w.accept()
	for _, p := range leaving {
		expectEnd(t, p, syscall.ECONNRESET)
	}
	// They may be found at once, or at the next look.
	if took := time.Since(began); took < (clients-1)*time.Second/perSecond {
		t.Errorf("all were gone in %v", took)
	}
	carries(t, client, backend)
}
