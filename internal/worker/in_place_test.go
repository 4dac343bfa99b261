//go:build linux

package worker_test

import (
	"errors"
	"net"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/sockets"
	"github.com/tidewater/relay/internal/worker"
	wl "github.com/tidewater/relay/internal/workerlink"
)

// A desk is one worker with one client, and the test as its agent.
type desk struct {
	t      *testing.T
	ln     relay.Listener
	link   *wl.Link
	client net.Conn
	server relay.Conn
	cookie uint64
	fd     int // the worker's own
}

func newDesk(t *testing.T) desk {
	path := filepath.Join(t.TempDir(), "s")
	agent, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	check(t, err)
	defer agent.Close()
	ln, err := (&relay.ListenConfig{Agent: path}).Listen("tcp", "127.0.0.1:0")
	check(t, err)
	d := desk{t: t, ln: ln}
	d.client, err = net.Dial("tcp", ln.Addr().String())
	check(t, err)
	d.server = accept(t, ln)
	d.fd = worker.Descriptor(d.server)
	c, err := agent.AcceptUnix()
	check(t, errors.Join(err, c.SetDeadline(inAMinute())))
	d.link = wl.New(c)
	for d.cookie == 0 {
		m, fd, err := d.link.Receive()
		if check(t, err); fd != wl.NoFD {
			unix.Close(fd)
		}
		d.cookie = m.GetOpened().GetSocket()
	}
	t.Cleanup(func() {
		d.tell(wl.StepRelease, 0)
		eventually(t, "the release", func() bool { return worker.Held(ln) == 0 })
		check(t, errors.Join(d.client.Close(), ln.Close()))
		d.link.Close()
	})
	return d
}

func (d desk) tell(step wl.Step, flags wl.Flags) {
	check(d.t, d.link.SendBatch(&wl.Batch{Step: step, Flags: flags, Handoff: 1, Entries: []wl.Entry{{Socket: d.cookie}}}))
}

func (d desk) hear(step wl.Step) wl.Entry {
	for b := new(wl.Batch); ; {
		_, _, err := d.link.Next(b)
		if check(d.t, err); len(b.Entries) > 0 {
			if e := b.Entries[0]; e.HasFD {
				unix.Close(e.FD)
			}
			if b.Step != step {
				d.t.Fatalf("it answered with step %d, not %d", b.Step, step)
			}
			return b.Entries[0]
		}
	}
}

func (d desk) yield(flags wl.Flags) wl.Entry {
	moving := d.server.Moving()
	d.tell(wl.StepYield, flags)
	<-moving
	check(d.t, d.server.Handoff([]byte("state")))
	return d.hear(wl.StepAnswer)
}

func (d desk) option(name int) int {
	value, err := unix.GetsockoptInt(d.fd, unix.SOL_SOCKET, name)
	check(d.t, err)
	return value
}

func TestOnlyAQuietSocketIsLentInPlace(t *testing.T) {
	for name, disturb := range map[string]func(desk) wl.Flags{
		"":                        func(desk) wl.Flags { return wl.InPlace },
		"the agent did not offer": func(desk) wl.Flags { return 0 },
		"it was touched":          func(d desk) wl.Flags { control(t, d.server, func(int) error { return nil }); return wl.InPlace },
		"it has ended its stream": func(d desk) wl.Flags { check(t, d.server.CloseWrite()); return wl.InPlace },
		"it has input": func(d desk) wl.Flags {
			check(t, write(d.client, []byte("?")))
			eventually(t, "the input", func() bool { n, _ := unix.IoctlGetInt(d.fd, unix.SIOCINQ); return n > 0 })
			return wl.InPlace
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			e, quiet := d.yield(disturb(d)), name == ""
			if e.InPlace != quiet || e.HasFD == quiet || e.KeepAlive != quiet || (d.option(unix.SO_KEEPALIVE) == 0) != quiet || string(e.Cargo.GetState()) != "state" {
				t.Errorf("it answered %+v, with SO_KEEPALIVE at %d", e, d.option(unix.SO_KEEPALIVE))
			}
		})
	}
}

func TestASocketThatStaysHasItsKeepalivesAgain(t *testing.T) {
	d := newDesk(t)
	d.yield(wl.InPlace)
	d.tell(wl.StepResume, 0)
	eventually(t, "its keepalives", func() bool { return d.option(unix.SO_KEEPALIVE) == 1 })
}

func TestASocketInPlaceIsLentOnceIfTheAgentAsks(t *testing.T) {
	d := newDesk(t)
	d.yield(wl.InPlace)
	d.tell(wl.StepLend, 0)
	if e := d.hear(wl.StepLent); !e.HasFD || string(e.Cargo.GetState()) != "state" || d.option(unix.SO_KEEPALIVE) != 1 {
		t.Errorf("it answered %+v, with SO_KEEPALIVE at %d", e, d.option(unix.SO_KEEPALIVE))
	}
	d.tell(wl.StepLend, 0)
	if e := d.hear(wl.StepLent); !e.Declined {
		t.Errorf("the second time it answered %+v", e)
	}
}

func TestASocketIsUnpluggedBeforeItsReleaseIsConfirmed(t *testing.T) {
	d := newDesk(t)
	d.yield(wl.InPlace)
	own := d.fd
	var err error
	d.fd, err = unix.Dup(own)
	check(t, err)
	defer unix.Close(d.fd)
	d.tell(wl.StepRelease, wl.InPlace)
	if d.hear(wl.StepReleased); d.option(unix.SO_BINDTOIFINDEX) != sockets.Nowhere {
		t.Error("it is still plugged in")
	}
	eventually(t, "its close", func() bool {
		cookie, _ := unix.GetsockoptUint64(own, unix.SOL_SOCKET, unix.SO_COOKIE)
		return cookie != d.cookie
	})
}

func TestANewClientTakesTheDescriptorOfAnUnpluggedSocket(t *testing.T) {
	d := newDesk(t)
	for range 3 {
		fd, err := unix.Dup(d.fd)
		check(t, err)
		worker.PutOffCloses(fd)
	}
	client, err := net.Dial("tcp", d.client.RemoteAddr().String())
	check(t, err)
	eventually(t, "a close", func() bool { return worker.Unplugged() < 3 })
	check(t, errors.Join(client.Close(), accept(t, d.ln).Close()))
	d.yield(wl.InPlace)
}
