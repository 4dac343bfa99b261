package pairs

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
)

// stall sends until TCP holds c up.
func (w *world) stall(c net.Conn) {
	var err error
	for chunk := make([]byte, 64<<10); err == nil; {
		_ = c.SetWriteDeadline(time.Now().Add(time.Second))
		_, err = c.Write(chunk)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		w.t.Fatal(err)
	}
}

// With no egress address, no pair can move.
func TestADrainEvictsPairsWhosePeersAreNotReading(t *testing.T) {
	w := newWorldOf(t, lab.Options{Gateways: 2, Fronts: 1, EchoOnly: true}, func(w *world, gateway string) {
		w.startEdge(gateway, netip.AddrPortFrom(backbone[0], backendPort).String(), netip.AddrPortFrom(backbone[0], uploadPort).String())
	})
	backend := w.listen(uploadPort)
	w.MustRelay("drain", "gw2")
	w.MustRelay("undrain", "gw2")
	reset := func(c net.Conn) { w.check(errors.Join(c.(*net.TCPConn).SetLinger(0), c.Close())) }
	var cut []net.Conn
	kinds := []func(client, leg net.Conn) (left net.Conn){
		func(client, leg net.Conn) net.Conn { w.stall(client); return leg },
		func(client, leg net.Conn) net.Conn { w.stall(leg); return client },
		func(client, leg net.Conn) net.Conn { w.stall(client); reset(client); return leg },
		func(client, leg net.Conn) net.Conn { w.stall(leg); reset(leg); return client },
		func(client, leg net.Conn) net.Conn { // both have sent their FINs, so the edge has closed it
			_, err := client.Write(make([]byte, 256<<10))
			w.check(errors.Join(err, client.(halfCloser).CloseWrite(), leg.(halfCloser).CloseWrite()))
			return leg
		},
	}
	for _, kind := range kinds {
		client, err := w.DialFrom(t.Context(), "client1", netip.AddrPortFrom(w.vips[0], plainPort).String())
		w.check(err)
		w.limit(client)
		leg, err := backend.Accept()
		w.check(err)
		w.limit(leg)
		cut = append(cut, kind(client, leg))
	}

	var result struct{ Evicted int }
	w.check(json.Unmarshal([]byte(w.MustRelay("drain", "gw1", "--deadline", "15s", "--evict", "100/s", "--json")), &result))
	if result.Evicted != len(kinds) {
		t.Errorf("it counts %d of %d", result.Evicted, len(kinds))
	}
	for i, c := range cut {
		if _, err := io.Copy(io.Discard, c); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the stream of pair %d ended with %v", i, err)
		}
	}
}
