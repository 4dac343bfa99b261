//go:build linux

package worker_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/poll"
	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/relaytest"
)

// hostEnv tells a worker's process what the kernel lets it do.
const hostEnv, unprivileged, narrowHost = "RELAY_TEST_HOST", "unprivileged", "narrow"

func needRoom(t *testing.T, host string, n int) {
	if widest := worker.WidestAllowed(); (host == unprivileged || os.Geteuid() != 0) && widest < n+n/8 {
		t.Skipf("net.core.wmem_max allows a send buffer of only %d bytes", widest)
	}
}

func crash(t *testing.T, cmd *exec.Cmd) {
	check(t, cmd.Process.Kill())
	_ = cmd.Wait()
}

// crashInADownload returns how much of it the client gets.
func crashInADownload(t *testing.T, host string, moved bool) (int64, error) {
	f := relaytest.New(t)
	start := func() *relaytest.Process {
		cmd := exec.Command(os.Args[0])
		cmd.Env = append(cmd.Environ(), "RELAY_TEST_DOWNLOADS=1", hostEnv+"="+host)
		return f.Start(cmd)
	}
	p := start()
	client := f.Dial(p)
	check(t, errors.Join(client.SetReadBuffer(128<<10), client.SetDeadline(inAMinute())))
	expect(t, client, []byte{0})
	f.Abort(p) // which waits for its Close
	if moved {
		source := p
		p = start()
		f.Move(source, p)
	}
	check(t, p.Process.Kill())
	_ = p.Wait()
	n, err := io.Copy(io.Discard, client)
	return n + 1, err
}

func TestAllThatACrashedWorkerHadWrittenIsDelivered(t *testing.T) {
	for _, host := range []string{"privileged", unprivileged} {
		t.Run(host, func(t *testing.T) {
			needRoom(t, host, parkedSize)
			for _, moved := range []bool{false, true} {
				if n, err := crashInADownload(t, host, moved); n != parkedSize || err != nil {
					t.Errorf("moved=%t: the client got %d bytes of %d, and %v", moved, n, parkedSize, err)
				}
			}
		})
	}
}

func TestACrashLosesNothingThoughTheKernelRefusesTheBacklog(t *testing.T) {
	bug := testkit.KnownBug(t, "V13b")
	if n, err := crashInADownload(t, narrowHost, false); n < parkedSize {
		bug.Errorf("the client got %d bytes of %d", n, parkedSize)
		wantError(t, err, unix.ECONNRESET)
	}
}

func TestACrashLosesNoWriteThatAMoveTookOver(t *testing.T) {
	t.Parallel()
	needRoom(t, "", orderlySize)
	eachPile(t, func(t *testing.T, layers pile) {
		f := relaytest.New(t)
		p := orderlyServer{TLS: layers.tls, WS: layers.ws}.start(t, f)
		client, first := beginDownload(t, f.Dial(p), layers)
		f.Abort(p)
		p.line(t) // its Write has returned
		crash(t, p.Cmd)
		rest, err := io.ReadAll(client)
		if got := append(first, rest...); !bytes.Contains(got, download()[:orderlySize]) {
			t.Fatalf("the client got %d bytes of %d, and %v", len(got), orderlySize, err)
		}
	})
}

// The library cannot tell such an exit from a crash.
func TestAParkedBacklogOutlivesAnExitWithTheListenerOpen(t *testing.T) {
	exitWithABacklog(t, "listener open")
}

// No later call may wait for it, since a conn's Close returns at once.
func TestABacklogFromAfterTheListenersCloseOutlivesAnExit(t *testing.T) {
	exitWithABacklog(t, "late backlog")
}

func exitWithABacklog(t *testing.T, how string) {
	needRoom(t, "", parkedSize)
	_, process, client, step := startLeaver(t, how)
	check(t, client.tcp.SetReadBuffer(128<<10))
	step()
	check(t, process.Wait())
	if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, download()) {
		t.Fatalf("the client got %d bytes of %d, and %v", len(got), parkedSize, err)
	}
}

func sendLimits(t *testing.T, c relay.Conn) (limits [3]int) {
	control(t, c, func(fd int) (err error) {
		for i, o := range [][2]int{{unix.SOL_SOCKET, unix.SO_SNDBUF}, {unix.SOL_SOCKET, unix.SO_BUF_LOCK}, {unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT}} {
			if limits[i], err = unix.GetsockoptInt(fd, o[0], o[1]); err != nil {
				break
			}
		}
		return err
	})
	return limits
}

// The kernel has it all, and yet the application must be held back, and then woken.
func TestABacklogInTheKernelIsStillBackPressure(t *testing.T) {
	t.Parallel()
	needRoom(t, "", orderlySize)
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	control(t, s.server, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 32<<10) })
	before, sent := sendLimits(t, s.server), random(orderlySize)
	s.server.Park(func() {})
	for piece := range 64 {
		check(t, write(s.server, sent[piece*orderlySize/64:][:orderlySize/64]))
	}
	if after := sendLimits(t, s.server); after != before {
		t.Errorf("the socket's limits were %v, and are %v", before, after)
	}

	moved, woken := s.move(t, nil), make(chan struct{}, 1)
	moved.Park(func() {
		select {
		case woken <- struct{}{}:
		default:
		}
	})
	if n, held := moved.Backlog(), worker.HeldInProcess(moved); n < orderlySize/2 || held > 0 {
		t.Fatalf("the backlog has %d bytes, and the process holds %d", n, held)
	}
	expect(t, s.client, sent)
	<-woken
	eventually(t, "the backlog to end", func() bool { return moved.Backlog() == 0 })
}

// A full socket takes more into its last segment. So each time that a writer was let in, the socket would grow by up to one.
func TestABacklogLastsUntilItsSocketIsWritable(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	control(t, s.server, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 208<<10) })
	s.server.Park(func() {})
	message, written := make([]byte, 1<<10), 0
	look := func() (backlog, queued int, writable bool) {
		backlog = s.server.Backlog()
		control(t, s.server, func(fd int) (err error) {
			queued, err = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
			writable = poll.Writable(fd)
			return err
		})
		return backlog, queued, writable
	}
	for ; s.server.Backlog() == 0; written += len(message) {
		check(t, write(s.server, message))
	}
	for ; written > 0; written -= len(message) {
		if backlog, queued, writable := look(); backlog == 0 && !writable {
			t.Fatalf("there is no backlog, though the socket holds %d bytes and is not writable", queued)
		}
		expect(t, s.client, message)
	}
	eventually(t, "the backlog to end", func() bool { return s.server.Backlog() == 0 })
}

func TestABacklogLeavesAutotuningOn(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{})
	s.server.Park(func() {})
	sent := download()
	check(t, write(s.server, sent))
	if limits := sendLimits(t, s.server); limits[0] > len(sent) || limits[1] != 0 {
		t.Errorf("the socket's limits are %v", limits)
	}
	expect(t, s.client, sent)
}

// BenchmarkWriteBehindABacklog is what a parked Write costs if its client lags.
func BenchmarkWriteBehindABacklog(b *testing.B) {
	for _, size := range []int{128, 64 << 10} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			f := relaytest.New(b)
			ln := f.Listen()
			client := f.Dial(ln)
			server, err := ln.AcceptConn()
			if err != nil {
				b.Fatal(err)
			}
			defer server.Close()
			server.Park(func() {})
			message := make([]byte, size)
			fill := func() (n int64) {
				for ; server.Backlog() == 0; n += int64(size) {
					_, _ = server.Write(message)
				}
				return n
			}
			unread, behind := fill(), 0
			for b.Loop() {
				if _, err := server.Write(message); err != nil {
					b.Fatal(err)
				}
				if unread, behind = unread+int64(size), behind+size; behind >= orderlySize {
					b.StopTimer()
					_, _ = io.CopyN(io.Discard, client, unread)
					unread, behind = fill(), 0
					b.StartTimer()
				}
			}
			_, _ = io.CopyN(io.Discard, client, unread)
		})
	}
}
