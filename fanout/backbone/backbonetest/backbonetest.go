// Package backbonetest runs a backbone for a test, and paths to it that can fail.
package backbonetest

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout/backbone"
)

// Start runs a backbone on loopback until the test ends, and returns its address.
func Start(t testing.TB, retention int64) string {
	t.Helper()
	return StartAt(t, netip.MustParseAddrPort("127.0.0.1:0"), t.TempDir(), retention).Addr().String()
}

// StartAt is [backbone.Start]. When the test ends, the log is stopped, and its note in the host's memory is removed.
func StartAt(t testing.TB, addr netip.AddrPort, dir string, retention int64, options ...backbone.Option) *backbone.Server {
	t.Helper()
	AwaitClosed(t, addr.String())
	server, err := backbone.Start(t.Context(), addr, dir, retention, options...)
	if err != nil {
		t.Fatal(err)
	}
	note := Note(dir)
	t.Cleanup(func() {
		server.Close()
		_ = os.Remove(note) // it may have gone
	})
	return server
}

// AwaitClosed returns once nothing listens at addr. A child of another test keeps a closed listener open until it execs.
func AwaitClosed(t testing.TB, addr string) {
	t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		c, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
		if err != nil {
			return
		}
		c.Close()
	}
	t.Fatal("something still listens at", addr)
}

// Note returns the file in which the host remembers the log whose data is in dir. Only an embedded log on Linux has one.
func Note(dir string) string {
	path, _ := os.ReadFile(filepath.Join(dir, "memory"))
	return string(path)
}

// Reboot makes the host forget the stopped log whose data is in dir.
func Reboot(t testing.TB, dir string) {
	t.Helper()
	if err := os.RemoveAll(Note(dir)); err != nil {
		t.Fatal(err)
	}
}

// Age has the log take its messages for five minutes old, and returns once it has discarded those beyond its retention.
func Age(t testing.TB, addr string, retention int64) {
	t.Helper()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	nc, err := backbone.Connect(ctx, addr)
	must(err)
	defer nc.Close()
	js, err := jetstream.New(nc)
	must(err)
	stream, err := js.Stream(ctx, "fanout")
	must(err)
	config := stream.CachedInfo().Config
	aged := config
	aged.Duplicates = 100 * time.Millisecond // the least
	for stream, err = js.UpdateStream(ctx, aged); err == nil && stream.CachedInfo().State.Bytes > uint64(retention+retention/64); stream, err = js.Stream(ctx, "fanout") {
		time.Sleep(10 * time.Millisecond)
	}
	must(err)
	_, err = js.UpdateStream(ctx, config)
	must(err)
}

// Host returns a loopback address that nobody else has, so a server can stop there and get its port back.
func Host() netip.Addr {
	return netip.AddrFrom4([4]byte{127, 200 + rand.N[byte](50), rand.N[byte](255), 1 + rand.N[byte](250)})
}

// A Path is a TCP proxy that can hold back or lose what the server sends.
type Path struct {
	ln net.Listener

	mu    sync.Mutex
	open  chan struct{} // closed unless holding
	conns []net.Conn
	delay time.Duration
	era   int // connections of earlier eras are silent
}

// NewPath returns a path to server that lasts until the test ends.
func NewPath(t testing.TB, server string) *Path {
	t.Helper()
	host, _, _ := net.SplitHostPort(server) // where a client looks for a monitoring port
	ln, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		t.Fatal(err)
	}
	p := &Path{ln: ln, open: make(chan struct{})}
	close(p.open)
	t.Cleanup(p.Close)
	go p.accept(server)
	return p
}

// Addr returns the address to dial instead of the server's.
func (p *Path) Addr() string { return p.ln.Addr().String() }

// Hold keeps back what the server sends. Requests still reach it.
func (p *Path) Hold() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open = make(chan struct{})
}

// Delay makes all that the server sends take d longer.
func (p *Path) Delay(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.delay = d
}

// Release delivers what was held.
func (p *Path) Release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-p.open:
	default:
		close(p.open)
	}
}

// Silence makes the present connections lose what the server sends, for good
// and with no sign. New ones work.
func (p *Path) Silence() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.era++
}

// Break closes every connection, losing what was held, and lets new ones through.
func (p *Path) Break() {
	p.mu.Lock()
	for _, conn := range p.conns {
		conn.Close()
	}
	p.conns = nil
	p.mu.Unlock()
	p.Release()
}

// Close breaks the path for good.
func (p *Path) Close() {
	p.ln.Close()
	p.Break()
}

func (p *Path) accept(server string) {
	for {
		near, err := p.ln.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", server)
		if err != nil {
			near.Close()
			continue
		}
		p.mu.Lock()
		p.conns = append(p.conns, near, far)
		go pump(far, near)
		go pump(heldConn{near, p, p.era}, far)
		p.mu.Unlock()
	}
}

func pump(to io.WriteCloser, from io.Reader) {
	_, _ = io.Copy(to, from)
	to.Close()
}

type heldConn struct {
	net.Conn
	path *Path
	era  int
}

func (c heldConn) Write(b []byte) (int, error) {
	c.path.mu.Lock()
	open, silent, delay := c.path.open, c.era < c.path.era, c.path.delay
	c.path.mu.Unlock()
	if silent {
		return len(b), nil
	}
	<-open
	time.Sleep(delay)
	return c.Conn.Write(b)
}
