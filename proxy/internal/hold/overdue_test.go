package hold_test

import (
	"net"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestOverdueEndsKeepToTheirShareOfTheBackendAndAreAllTold(t *testing.T) {
	t.Parallel()
	const clients = 12
	w := newWorld(t, hold.Config{Outage: time.Nanosecond, Calls: 16}) // of which their share is one
	var conns []*net.TCPConn
	for range clients {
		_, conn := w.dialRaw()
		conns = append(conns, conn)
	}
	dropped := w.takeBackendAway()
	began := time.Now()
	for _, conn := range conns {
		w.check(conn.CloseWrite())
	}
	w.eventually(func() bool { return dropped.Load() >= 2*clients })
	// Each has one try before it is overdue. The rest are 200 ms apart, and a busy host only makes them fewer.
	if tries, most := int(dropped.Load()), clients+1+int(time.Since(began)/(200*time.Millisecond)); tries > most {
		t.Errorf("the backend had %d tries, and should have at most %d", tries, most)
	}
	w.move()
	w.first.Store(nil)
	for range clients {
		w.expectHeard("DISCONNECT  ada")
	}
}
