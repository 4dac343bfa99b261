//go:build linux

package worker_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
	"github.com/tidewater/relay/relayws"
)

// The faults outlast the 15 s that an exit gives a handshake, and so the test must too.
func TestAnExitHurriesNoHandshakeThatACutOrAFullLinkHasDelayed(t *testing.T) {
	t.Parallel()
	const fault = 18 * time.Second
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	exits := map[string]func(relay.Listener) error{
		"Close":  relay.Listener.Close,
		"Retire": func(ln relay.Listener) error { return ln.Retire(context.Background()) },
	}
	var cases []func()
	var ends []<-chan time.Time
	for exit, stop := range exits {
		for _, trouble := range []string{"a cut", "a full link", "none"} {
			f := relaytest.New(t)
			inner := &spy{Listener: f.Listen(), conns: make(chan relay.Conn, 1)}
			ln, next := pile{ws: true}.over(inner), pile{ws: true}.over(f.Listen())
			servers := make(chan relay.Conn, 1)
			for _, l := range []relay.Listener{ln, next} {
				go func() {
					for c, err := l.AcceptConn(); err == nil; c, err = l.AcceptConn() {
						if l == ln && exit == "Retire" {
							_ = c.Handoff(nil)
						} else {
							servers <- c
						}
					}
				}()
			}
			client := pile{}.greet(t, f.Dial(ln))
			check(t, client.tcp.SetKeepAlive(false)) // a socket that is bound to no link would not get those
			client.say(t, "GET / HTTP/1.1\r\nHost: a\r\n")
			server := <-inner.conns
			bind := func(link int) {
				control(t, server, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, link) })
			}
			switch trouble {
			case "a cut":
				control(t, client.tcp, func(fd int) error {
					return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
				})
			case "a full link": // to TCP, a link that does not exist is like one that is full
				bind(1 << 30)
			}
			stopped := background(func() error { return stop(ln) })
			ends = append(ends, time.After(fault))
			cases = append(cases, func() {
				switch trouble {
				case "none":
					wantError(t, readError(client), io.EOF)
					check(t, client.Close())
					check(t, <-stopped)
					return
				case "a cut":
					control(t, client.tcp, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
				default:
					bind(0)
				}
				check(t, write(client, []byte("Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")))
				status := make([]byte, len("HTTP/1.1 101"))
				if _, err := io.ReadFull(client, status); err != nil || !strings.HasSuffix(string(status), "101") {
					t.Fatalf("in %s, with %s, the client got %q and %v", exit, trouble, status, err)
				}
				control(t, (<-servers).(*relayws.Conn).NetConn(), func(fd int) error {
					idle, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
					if idle != 15 {
						t.Errorf("its keepalives begin after %d s", idle)
					}
					return err
				})
				check(t, <-stopped)
			})
		}
	}
	for i, finish := range cases {
		<-ends[i]
		finish()
	}
}

// A spy shows the first connection that a layer takes.
type spy struct {
	relay.Listener
	conns chan relay.Conn
}

func (s *spy) AcceptConn() (relay.Conn, error) {
	c, err := s.Listener.AcceptConn()
	if err == nil {
		select {
		case s.conns <- c:
		default:
		}
	}
	return c, err
}
