//go:build linux

package worker_test

import (
	"errors"
	"io"
	"log"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/relaytest"
)

func TestLingerSparesWhatAMoveTookFromAWrite(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(scene){
		"withdrawn": func(scene) {},
		"aborted":   func(s scene) { s.Abort(s.a) },
		"moved":     func(s scene) { s.Move(s.a, s.b) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const linger = time.Second
			s := newScene(t, relay.ListenConfig{Linger: linger})
			data := s.hoard(t)
			check(t, s.server.Close())
			move(s)
			time.Sleep(5 * linger) // the first probes of a shut window look like silence
			expect(t, s.client, data)
			wantError(t, readError(s.client), io.EOF)
		})
	}
}

func TestADeadlineSparesAWriteBehindWhatAMoveTook(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	data := s.hoard(t)
	moved := s.move(t, nil)
	check(t, moved.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
	check(t, errors.Join(write(moved, []byte("one")), write(moved, []byte("two"))))

	check(t, moved.SetWriteDeadline(inAMinute()))
	written := background(func() error { return write(moved, []byte("never")) })
	eventually(t, "the Write to wait", func() bool { return worker.IsWriting(moved) })
	check(t, moved.SetWriteDeadline(time.Now())) // which is how to interrupt it
	wantError(t, <-written, os.ErrDeadlineExceeded)

	check(t, moved.Close())
	expect(t, s.client, append(data, "onetwo"...))
	wantError(t, readError(s.client), io.EOF)
}

// With no move, the first Write would still be waiting, and the second's deadline would not have been set.
func TestADeadlineSparesAWriteThatIsTooLargeToJoinTheBacklog(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{})
	data, more := s.hoard(t), random(7<<20)
	moved := s.move(t, nil)
	check(t, moved.SetWriteDeadline(time.Now().Add(time.Second)))
	written := background(func() error { return write(moved, more) })
	time.Sleep(2500 * time.Millisecond)
	notYet(t, written)
	check(t, moved.SetWriteDeadline(inAMinute()))
	expect(t, s.client, append(data, more...))
	check(t, <-written)
}

func TestLastWordsQueueBehindWhatAMoveTook(t *testing.T) {
	eachPile(t, func(t *testing.T, p pile) {
		f := relaytest.New(t)
		a, b := p.over(f.Listen()), p.over(f.Listen())
		client, server := p.connect(t, f, a)
		check(t, client.tcp.SetReadBuffer(128<<10))
		h := f.Ask(a)
		data := make([]byte, 7<<20) // more than the kernel takes
		check(t, errors.Join(write(server, data), server.Handoff(nil), h.MoveTo(b)))
		check(t, accept(t, b).Close())

		got, err := io.ReadAll(client)
		check(t, err)
		if want := map[bool]string{true: "\x88\x02\x03\xe8"}[p.ws]; len(got) < len(data) || string(got[len(got)-len(want):]) != want {
			t.Fatalf("got %d bytes, which end in %q", len(got), got[max(len(got)-4, 0):])
		}
	})
}

func TestAReadDeadlineWaitsForWhatAMoveTookFromAWrite(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{})
	data := s.hoard(t)
	moved := s.move(t, nil)
	check(t, moved.SetReadDeadline(time.Now().Add(500*time.Millisecond)))
	read := background(func() error { return readError(moved) })
	time.Sleep(1500 * time.Millisecond)
	notYet(t, read)
	expect(t, s.client, data)
	wantError(t, <-read, os.ErrDeadlineExceeded)
}

func TestAReaderThatNeverWaitedForTheWriteKeepsItsDeadline(t *testing.T) {
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	h := s.Ask(s.a)
	wantError(t, readError(s.server), relay.ErrMoving)
	check(t, errors.Join(write(s.server, random(2<<20)), s.server.Handoff(nil), h.MoveTo(s.b)))
	moved := accept(t, s.b)
	check(t, moved.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
	wantError(t, readError(moved), os.ErrDeadlineExceeded)
}

func TestAMoveKeepsTheApplicationsLingerBehindABacklog(t *testing.T) {
	for _, want := range []unix.Linger{{}, {Onoff: 1}, {Onoff: 1, Linger: 7}} {
		s := newScene(t, relay.ListenConfig{})
		control(t, s.server, func(fd int) error { return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &want) })
		data := s.hoard(t)
		moved := s.move(t, nil)
		for _, then := range [][]byte{data, nil} {
			control(t, moved, func(fd int) error {
				got, err := unix.GetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER)
				if err == nil && *got != want {
					t.Errorf("SO_LINGER is %v, want %v", *got, want)
				}
				return err
			})
			expect(t, s.client, then)
		}
	}
}

const parkedSize = 7 << 20

// TestMain calls this instead in the process of TestAnExitNeverPassesOffPartAsTheWhole.
func serveParkedDownloads() {
	ln, err := relay.Listen("tcp", "127.0.0.1:0")
	for err == nil {
		var c relay.Conn
		if c, err = ln.AcceptConn(); err == nil {
			if c.Park(func() {}); !c.Resumed() {
				err = errors.Join(write(c, make([]byte, parkedSize)), c.Close())
			}
		}
	}
	log.Fatal(err)
}

func TestAnExitNeverPassesOffPartAsTheWhole(t *testing.T) {
	for _, when := range []string{"with a backlog", "after a move", "in a move", "with none"} {
		t.Run(when, func(t *testing.T) {
			f := relaytest.New(t)
			start := func() *relaytest.Process {
				cmd := exec.Command(os.Args[0])
				cmd.Env = append(cmd.Environ(), "RELAY_TEST_DOWNLOADS=1", hostEnv+"="+narrowHost) // elsewhere the client gets the whole
				return f.Start(cmd)
			}
			worker := start()
			client := f.Dial(worker)
			check(t, errors.Join(client.SetReadBuffer(128<<10), client.SetDeadline(inAMinute())))
			expect(t, client, []byte{0})
			f.Abort(worker) // which waits for its Close

			var h *relaytest.Handoff
			want := error(unix.ECONNRESET)
			switch when {
			case "after a move":
				next := start()
				f.Move(worker, next)
				worker = next
			case "in a move":
				h = f.Ask(worker)
			case "with none":
				expect(t, client, make([]byte, parkedSize-1))
				wantError(t, readError(client), io.EOF)
				want = nil
			}
			check(t, worker.Process.Kill())
			_ = worker.Wait()
			if h != nil {
				h.Withdraw()
			}
			_, err := io.Copy(io.Discard, client)
			wantError(t, err, want)
		})
	}
}

func TestADownloadThatAMoveCompletedIsNotAbandoned(t *testing.T) {
	f := relaytest.New(t)
	a, b := f.Listen(), f.Listen()
	serve(func(c relay.Conn) {
		select {
		case <-c.Moving():
			_ = c.Handoff(nil)
		default:
			_ = write(c, make([]byte, parkedSize))
		}
	}, a, b)
	var clients []io.Reader
	for range 5 {
		client := f.Dial(a)
		check(t, client.SetReadBuffer(128<<10))
		expect(t, client, []byte{0})
		clients = append(clients, client)
	}
	f.Move(a, b)
	for _, client := range clients {
		expect(t, client, make([]byte, parkedSize-1))
	}
}
