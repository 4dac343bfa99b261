package pairs

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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

// A client that has ended its stream may have left, so no reset can tell it of a loss.
func TestADrainEvictsNoPairThatIsDeliveringAnEndedStream(t *testing.T) {
	const size = 256 << 10
	w := newWorldOf(t, lab.Options{Gateways: 2, Fronts: 1, EchoOnly: true}, startUploadEdge)
	backend := w.listen(uploadPort)
	w.MustRelay("drain", "gw2")
	w.MustRelay("undrain", "gw2")
	var legs []net.Conn
	for _, then := range []func(client, leg *net.TCPConn) error{
		func(_, leg *net.TCPConn) error { return leg.CloseWrite() },
		func(client, _ *net.TCPConn) error { return client.Close() },
		func(client, _ *net.TCPConn) error { return errors.Join(client.SetLinger(0), client.Close()) }, // as its host answers a keepalive
	} {
		client, err := w.DialFrom(t.Context(), "client1", netip.AddrPortFrom(w.vips[0], plainPort).String())
		w.check(err)
		w.limit(client)
		leg, err := backend.Accept()
		w.check(err)
		w.limit(leg)
		_, err = client.Write(make([]byte, size))
		w.check(errors.Join(err, client.(halfCloser).CloseWrite()))
		w.awaitAcknowledged(client)
		w.check(then(client.(*net.TCPConn), leg.(*net.TCPConn)))
		legs = append(legs, leg)
	}

	if r := w.Relay("drain", "gw1", "--deadline", "10s", "--evict", "100/s", "--json"); r.Code != 1 || !strings.Contains(r.Stdout, `"evicted": 0`) {
		t.Errorf("the drain exited %d: %s", r.Code, r.Stdout)
	}
	for i, leg := range legs {
		if n, err := io.Copy(io.Discard, leg); n != size || err != nil {
			t.Errorf("pair %d carried %d bytes, and %v", i, n, err)
		}
		w.check(leg.Close())
	}
	w.MustRelay("drain", "gw1", "--deadline", "15s", "--evict", "100/s")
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

func (w *world) awaitAcknowledged(c net.Conn) {
	raw, err := c.(syscall.Conn).SyscallConn()
	w.check(err)
	for left, giveUp := 1, time.Now().Add(patience); left > 0; time.Sleep(10 * time.Millisecond) {
		w.check(raw.Control(func(fd uintptr) { left, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }))
		if w.check(err); time.Now().After(giveUp) {
			w.t.Fatalf("%d bytes are not acknowledged", left)
		}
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
