//go:build linux

package keeper

import (
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	wl "github.com/tidewater/relay/internal/workerlink"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A scene is a worker's link for copies, and the keeper at its other end.
type scene struct {
	t      *testing.T
	table  *Table
	worker *wl.Link
	joined chan *wl.Link
	done   chan error
}

func newScene(t *testing.T, k *Keeper) scene { return newSceneWith(t, k, nil) }

func newSceneWith(t *testing.T, k *Keeper, shelf func(*net.UnixConn) error) scene {
	ours, theirs, err := socketPair()
	if err != nil {
		t.Fatal(err)
	}
	s := scene{t, must(NewTable()), wl.New(ours), make(chan *wl.Link, 1), make(chan error, 1)}
	link, table := wl.New(theirs), must(wl.Duplicate(s.table.FD()))
	go func() {
		defer link.Close()
		s.done <- k.Keep(t.Context(), link, &wl.Keep{Hello: &wl.Hello{}}, table, Agent{
			Log: slog.New(slog.DiscardHandler), Moves: func(*wl.Opened) bool { return true }, Join: func(c *net.UnixConn) { s.joined <- wl.New(c) },
			Shelf: shelf,
		})
	}()
	t.Cleanup(func() { _ = s.worker.Close(); s.table.Erase() })
	return s
}

// copy gives the keeper the only descriptor of a new connection, and returns its client.
func (s scene) copy(row uint32, r Row, unread string) (client net.Conn, cookie uint64) {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	client = must(net.Dial("tcp", ln.Addr().String()))
	s.t.Cleanup(func() { _ = client.Close() })
	_ = client.SetDeadline(time.Now().Add(20 * time.Second))
	server := must(ln.Accept())
	defer server.Close()
	_ = must(server.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		cookie = must(unix.GetsockoptUint64(int(fd), unix.SOL_SOCKET, unix.SO_COOKIE))
		c := &wl.Copy{Row: row, Opened: &wl.Opened{Socket: cookie}, Cargo: &wl.Cargo{Unread: []byte(unread), Unflushed: []byte("abc")}}
		_ = s.worker.Send(&wl.Message{Body: &wl.Message_Copy{Copy: c}}, int(fd))
	})
	if err := s.table.Write(row, r); err != nil {
		s.t.Fatal(err)
	}
	return client, cookie
}

func (s scene) expectEnd(client net.Conn) {
	s.t.Helper()
	if _, err := io.ReadAll(client); err != nil {
		s.t.Fatal(err)
	}
}

func TestOnlyGoodCopiesWithInputAreKeptForGood(t *testing.T) {
	k := New(3)
	k.maxIdle = 10 * time.Millisecond
	s := newScene(t, k)
	void, _ := s.copy(1, Row{}, "input")
	idle, _ := s.copy(2, Row{Held: true}, "")
	_, kept := s.copy(3, Row{Held: true, Unflushed: 1}, "input")
	tooMany, _ := s.copy(4, Row{Held: true}, "input")
	s.expectEnd(tooMany)
	_ = s.worker.Close()
	s.expectEnd(void)
	s.expectEnd(idle)

	_ = (<-s.joined).Close() // it links again
	agent := <-s.joined
	defer agent.Close()
	_ = agent.Send(&wl.Message{Body: &wl.Message_Yield{Yield: &wl.Yield{Handoff: 7, Socket: kept}}}, wl.NoFD)
	for lent := false; !lent; {
		m, fd, err := agent.Receive()
		if err != nil || m.GetDeclined() != nil {
			t.Fatal(m, err)
		}
		if lent = m.GetYielded() != nil; lent {
			if wl.CloseDescriptor(fd); string(m.GetYielded().GetCargo().GetUnflushed()) != "c" {
				t.Fatalf("it lent %v", m)
			}
		}
	}
	_ = agent.Send(&wl.Message{Body: &wl.Message_Release{Release: &wl.Release{Handoff: 7, Socket: kept}}}, wl.NoFD)
	if err := <-s.done; err != nil || k.sockets != 3 || k.bytes != maxBytes {
		t.Fatalf("%v, with room for %d sockets and %d bytes", err, k.sockets, k.bytes)
	}
}

func TestADescriptorThatIsNoConnectionEndsTheLink(t *testing.T) {
	for _, m := range []*wl.Message{
		{Body: &wl.Message_Lit{Lit: &wl.Lit{}}},
		{Body: &wl.Message_Copy{Copy: &wl.Copy{Cargo: &wl.Cargo{}}}},
	} {
		s := newScene(t, New(1))
		pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		_ = s.worker.Give(m, pair[0])
		if err := <-s.done; err == nil {
			t.Errorf("it took %v", m)
		}
		wl.CloseDescriptor(pair[1])
	}
}
