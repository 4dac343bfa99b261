//go:build linux

package worker_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
)

// A play is one client and one server, and what each has seen so far.
type play struct {
	t      *testing.T
	client *net.TCPConn
	server net.Conn
	seen   []string
}

// A reset reaches a call as either of two errors, by which call comes first.
func (p *play) note(n int, err error) {
	switch {
	case errors.Is(err, unix.ECONNRESET) || errors.Is(err, unix.EPIPE):
		err = unix.ECONNRESET
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = os.ErrDeadlineExceeded
	case errors.Is(err, net.ErrClosed):
		err = net.ErrClosed
	}
	p.seen = append(p.seen, fmt.Sprint(n, err))
}

// steps are the server's, unless they begin with "client". Each waits for its effect, so that a play has one outcome.
var steps = map[string]func(*play){
	"reads":       func(p *play) { p.note(io.ReadFull(p.server, make([]byte, 5))) },
	"writes":      func(p *play) { p.note(p.server.Write([]byte("reply"))) },
	"floods":      func(p *play) { p.note(p.server.Write(make([]byte, 200<<10))) }, // which only the two buffers together hold
	"half-closes": func(p *play) { p.note(0, p.server.(interface{ CloseWrite() error }).CloseWrite()) },
	"closes":      func(p *play) { p.note(0, p.server.Close()) },
	"times out": func(p *play) {
		check(p.t, p.server.SetDeadline(time.Now().Add(time.Millisecond)))
		p.note(p.server.Read(make([]byte, 1)))
		p.note(p.server.Write([]byte("late")))
		check(p.t, p.server.SetDeadline(time.Time{}))
	},
	"will reset": func(p *play) {
		control(p.t, p.server, func(fd int) error {
			return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		})
	},
	"client sends": func(p *play) {
		p.note(p.client.Write([]byte("order")))
		eventually(p.t, "an acknowledgement or a reset", func() bool { return tcpInfo(p.t, p.client).Unacked == 0 })
	},
	"client reads": func(p *play) { p.note(io.ReadFull(p.client, make([]byte, 5))) },
	"client reads all": func(p *play) {
		all, err := io.ReadAll(p.client)
		p.note(len(all), err)
	},
	"client half-closes": func(p *play) { p.note(0, p.client.CloseWrite()) },
	"client resets":      func(p *play) { p.note(0, errors.Join(p.client.SetLinger(0), p.client.Close())) },
	"client is reset":    func(p *play) { awaitReset(p.t, p.client) },
}

var plays = []string{
	"client sends, reads, writes, closes, client reads all, reads, writes",
	"client sends, client half-closes, reads, reads, floods, closes, client reads all",
	"writes, half-closes, client reads all, client sends, reads, writes, client half-closes, reads, closes",
	"floods, closes, client reads, client half-closes, client reads all",
	"floods, half-closes, client sends, reads, closes, client reads all",
	"closes, client reads all, client sends, client is reset, client sends",
	"client sends, closes, client is reset, client reads all",
	"client sends, client half-closes, closes, client is reset, client reads all",
	"client sends, client sends, reads, writes, client reads, closes, client reads all",
	"half-closes, client reads all, client sends, closes, client is reset, client sends",
	"times out, client sends, reads, writes, client reads, times out, closes, client reads all",
	"will reset, writes, client reads, closes, client reads all",
	"client sends, client resets, reads, reads, writes, closes",
}

func TestTheLibraryIsNetListenWithAMoveAtAnyStep(t *testing.T) {
	for _, script := range plays {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			names := strings.Split(script, ", ")
			want := plainPlay(t).run(names, -1, nil)
			for moveAt := -1; moveAt < len(names); moveAt++ {
				s := newScene(t, relay.ListenConfig{})
				p := &play{t: t, client: s.client, server: s.server}
				got := p.run(names, moveAt, func() {
					if slices.Contains(names[:moveAt], "closes") {
						if slices.Contains(names, "floods") { // any other is ending already
							s.Move(s.a, s.b)
						}
						return
					}
					h := s.Ask(s.a)
					check(t, errors.Join(s.server.Handoff(nil), h.MoveTo(s.b)))
					p.server = accept(t, s.b)
				})
				if !slices.Equal(got, want) {
					t.Errorf("with a move before step %d:\n got %q\nwant %q", moveAt, got, want)
				}
			}
		})
	}
}

func plainPlay(t *testing.T) *play {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	ln, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	defer ln.Close()
	client, err := net.DialTCP("tcp", nil, ln.Addr().(*net.TCPAddr))
	check(t, err)
	server, err := ln.Accept()
	check(t, errors.Join(err, client.SetDeadline(inAMinute())))
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return &play{t: t, client: client, server: server}
}

func (p *play) run(names []string, moveAt int, move func()) []string {
	check(p.t, p.client.SetReadBuffer(64<<10))
	control(p.t, p.server, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 200<<10) })
	for i, name := range names {
		if i == moveAt {
			move()
		}
		steps[name](p)
	}
	return p.seen
}

func tcpInfo(t testing.TB, c net.Conn) (info *unix.TCPInfo) {
	control(t, c, func(fd int) (err error) {
		info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info
}

func awaitReset(t testing.TB, client net.Conn) {
	t.Helper()
	eventually(t, "the client to be reset", func() bool { return tcpInfo(t, client).State == unix.BPF_TCP_CLOSE })
}
