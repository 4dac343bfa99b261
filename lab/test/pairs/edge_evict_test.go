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
	w := newWorldOf(t, lab.Options{Gateways: 2, Fronts: 1, EchoOnly: true}, startUploadEdge)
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

	w.evict(len(kinds))
	for i, c := range cut {
		if _, err := io.Copy(io.Discard, c); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the stream of pair %d ended with %v", i, err)
		}
	}
}

// The second pair moves. The target then refuses the first, which has ended, for its tuple.
func TestADrainEvictsAStalledPairWhosePortHasANewClient(t *testing.T) {
	w := newWorldOf(t, lab.Options{Gateways: 2, Fronts: 1, EchoOnly: true, Egress: true}, startUploadEdge)
	backend := w.listen(uploadPort)
	w.MustRelay("drain", "gw2")
	w.MustRelay("undrain", "gw2")
	connect := func(from net.Addr) (client, leg net.Conn) {
		w.check(w.Enter("client1", func() (err error) {
			client, err = (&net.Dialer{LocalAddr: from}).Dial("tcp", netip.AddrPortFrom(w.vips[0], plainPort).String())
			return err
		}))
		w.limit(client)
		leg, err := backend.Accept()
		w.check(err)
		w.limit(leg)
		return client, leg
	}
	first, stalled := connect(nil)
	w.stall(first)
	w.check(errors.Join(first.(*net.TCPConn).SetLinger(0), first.Close()))
	second, leg := connect(first.LocalAddr())

	w.evict(1)
	if _, err := io.Copy(io.Discard, stalled); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the first pair's stream ended with %v", err)
	}
	_, err := second.Write([]byte("hello"))
	w.check(errors.Join(err, second.(halfCloser).CloseWrite()))
	if got, err := io.ReadAll(leg); string(got) != "hello" || err != nil {
		t.Errorf("the second pair carried %q, and %v", got, err)
	}
}

func startUploadEdge(w *world, gateway string) {
	w.startEdge(gateway, netip.AddrPortFrom(backbone[0], backendPort).String(), netip.AddrPortFrom(backbone[0], uploadPort).String())
}

// evict drains gw1, which must succeed by ending so many pairs.
func (w *world) evict(want int) {
	var result struct{ Evicted int }
	w.check(json.Unmarshal([]byte(w.MustRelay("drain", "gw1", "--deadline", "15s", "--evict", "100/s", "--json")), &result))
	if result.Evicted != want {
		w.t.Errorf("it counts %d of %d", result.Evicted, want)
	}
}
