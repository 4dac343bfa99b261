//go:build linux

package worker_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

func alone(t testing.TB) relay.ListenConfig {
	return relay.ListenConfig{Agent: filepath.Join(t.TempDir(), "none"), Logger: slog.New(slog.DiscardHandler), Linger: time.Second}
}

func listen(t testing.TB, config relay.ListenConfig, address string) relay.Listener {
	t.Helper()
	ln, err := config.Listen("tcp", address)
	check(t, err)
	t.Cleanup(func() { _ = ln.Close() })
	return ln
}

func dial(t testing.TB, address string) net.Conn {
	t.Helper()
	c, err := net.Dial("tcp", address)
	check(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func TestWorkersShareAPortAndNeedNoAgent(t *testing.T) {
	first := listen(t, alone(t), "127.0.0.1:0")
	second := listen(t, alone(t), first.Addr().String())
	serve(echo, second)
	check(t, first.Retire(t.Context()))
	echoes(t, dial(t, first.Addr().String()))
}

func TestANewWorkerGetsClientsThoughAnAgentSharedThemAmongTheOld(t *testing.T) {
	old := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			allToTheFirst := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
			check(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
			check(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &allToTheFirst))
		})
	}}
	old.SetMultipathTCP(false)
	first, err := old.Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	defer first.Close()
	second := listen(t, alone(t), first.Addr().String())
	for range 64 {
		dial(t, first.Addr().String())
	}
	defer time.AfterFunc(time.Minute, func() { _ = second.Close() }).Stop()
	check(t, accept(t, second).Close())
}

func TestADualStackListenerReportsPlainAddresses(t *testing.T) {
	ln := listen(t, alone(t), ":0")
	_, port, _ := net.SplitHostPort(ln.Addr().String())
	for _, host := range []string{"127.0.0.1", "::1"} {
		client, server := dial(t, net.JoinHostPort(host, port)), accept(t, ln)
		if got, want := server.RemoteAddr().(*net.TCPAddr).AddrPort().String(), client.LocalAddr().String(); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		check(t, server.Close())
	}
}

func TestRetireHandsEverythingOver(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	refuse := make(chan error, 1)
	refuse <- errors.New("not this time")
	close(refuse)
	s.b.CheckState(func([]byte) error { return <-refuse })
	serve(echo, s.b)
	s.Count(s.b)

	retired := background(func() error { return s.a.Retire(t.Context()) })
	<-s.server.Moving()
	notYet(t, retired)
	if _, err := net.Dial("tcp", s.a.Addr().String()); !errors.Is(err, unix.ECONNREFUSED) {
		t.Fatalf("a new client got %v", err)
	}
	served := background(func() error { return relay.Serve(s.a, echo) })
	check(t, s.server.Handoff(nil))
	check(t, <-retired)
	check(t, <-served)
	echoes(t, s.client)
}

func TestARetiringWorkerWithNoHeirKeepsServing(t *testing.T) {
	f := relaytest.New(t)
	ln := f.Listen()
	client := f.Dial(ln)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	wantError(t, ln.Retire(ctx), context.Canceled)
	check(t, accept(t, ln).Handoff(nil))
	converse(t, client, accept(t, ln))
}

func TestARetiringWorkerAdoptsNothing(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	s.Dial(s.b)
	defer accept(t, s.b).Stay()()
	check(t, s.b.Close())
	check(t, s.server.Handoff(nil))
	wantReason(t, s.TryMove(s.a, s.b), "retiring")
}

func TestCloseSparesWhatTheKernelHasQueued(t *testing.T) {
	f := relaytest.New(t)
	closing, replacement := f.Listen(), f.Listen()
	serve(echo, replacement)
	client := dial(t, closing.Addr().String())
	check(t, write(client, []byte("queued")))
	eventually(t, "the kernel to take the bytes", func() (taken bool) {
		control(t, client, func(fd int) error {
			n, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
			taken = n == 0
			return err
		})
		return taken
	})
	check(t, closing.Close())
	_, err := closing.Accept()
	wantError(t, err, net.ErrClosed)
	wantError(t, closing.Close(), net.ErrClosed)
	expect(t, client, []byte("queued"))
}

func TestAConnectionThatNobodyCanAcceptIsClosed(t *testing.T) {
	f := relaytest.New(t)
	ln := f.ListenWith(relay.ListenConfig{Linger: 100 * time.Millisecond})
	client := f.Dial(ln)
	check(t, ln.Close())
	wantError(t, readError(client), io.EOF)
}

// A logWatcher closes seen at the first line that contains its phrase.
type logWatcher struct {
	phrase string
	seen   chan struct{}
	once   sync.Once
}

func (w *logWatcher) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.phrase) {
		w.once.Do(func() { close(w.seen) })
	}
	return len(line), nil
}

func TestRunningOutOfDescriptorsOnlyDelays(t *testing.T) {
	log := &logWatcher{phrase: "accept4: too many open files", seen: make(chan struct{})}
	s := newScene(t, relay.ListenConfig{Logger: slog.New(slog.NewTextHandler(log, nil))})
	s.Count(s.b)
	late, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	check(t, err)
	defer unix.Close(late)

	var limit unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	restore := func() { check(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }
	defer restore()
	check(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1, Max: limit.Max}))
	check(t, unix.Connect(late, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: s.a.Addr().(*net.TCPAddr).Port}))
	<-log.seen
	check(t, s.server.Handoff(nil))
	wantReason(t, s.TryMove(s.a, s.b), "too many open files")
	restore()

	converse(t, s.client, accept(t, s.a))
	check(t, write(accept(t, s.a), []byte("welcome")))
	got := make([]byte, 7)
	if _, err := unix.Read(late, got); string(got) != "welcome" {
		t.Fatalf("the late client got %q, %v", got, err)
	}
}

// startThreads leaves the runtime n idle threads. Each takes 5 KB of heap, and a busy host makes it start more at any time.
func startThreads(n int) {
	var locked, ended sync.WaitGroup
	locked.Add(n)
	ended.Add(n)
	for range n {
		go func() {
			defer ended.Done()
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		}()
	}
	ended.Wait()
}

func TestAnIdleConnectionIsSmallAndHasNoGoroutine(t *testing.T) {
	const count = 1000
	ln := listen(t, alone(t), "127.0.0.1:0")
	address := &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: ln.Addr().(*net.TCPAddr).Port}
	clients, servers := make([]int, count), make([]relay.Conn, count)
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	startThreads(runtime.GOMAXPROCS(0) + 16)
	bytes, goroutines := heap(), runtime.NumGoroutine()
	for i := range count {
		var err error
		clients[i], err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		check(t, err)
		check(t, unix.Connect(clients[i], address))
		servers[i] = accept(t, ln)
		check(t, write(servers[i], []byte("hello")))
	}
	bytes, goroutines = (heap()-bytes)/count, runtime.NumGoroutine()-goroutines
	t.Logf("%d bytes of heap for each connection", bytes)
	if bytes >= 1024 || goroutines > 5 {
		t.Errorf("%d bytes each, and %d more goroutines", bytes, goroutines)
	}
	for i := range count {
		check(t, errors.Join(servers[i].Close(), unix.Close(clients[i])))
	}
	check(t, ln.Retire(t.Context()))
}

func TestConnectionsInheritWhatControlSets(t *testing.T) {
	s := newScene(t, relay.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			check(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 4096))
		})
	}})
	control(t, s.server, func(fd int) error {
		got, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		if got != 4096 {
			t.Errorf("the option is %d", got)
		}
		return err
	})
}
