package hold_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/proxy/internal/hold"
)

// A tap gives a test the proxy's end of a connection.
type tap struct {
	relay.Listener
	last atomic.Pointer[tapped]
}

type tapped struct{ relay.Conn }

func (l *tap) AcceptConn() (relay.Conn, error) {
	c, err := l.Listener.AcceptConn()
	if err != nil {
		return nil, err
	}
	l.last.Store(&tapped{c})
	return l.last.Load(), nil
}

func (c *tapped) NetConn() relay.Conn { return c.Conn }

// dialTapped also returns a function that sets an option of the proxy's socket, and returns what the kernel made of it.
func (w *world) dialTapped() (*net.TCPConn, func(option, value int) int) {
	proxy, err := hold.New(w.ctx, w.log, w.config)
	w.check(err)
	ln := &tap{Listener: w.fleet.Listen()}
	go func() { _ = proxy.Serve(ln) }()
	w.here = ln
	_, conn := w.dialRaw()
	raw, err := ln.last.Load().Conn.(syscall.Conn).SyscallConn()
	w.check(err)
	return conn, func(option, value int) int {
		w.check(raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, option, value)
			value, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, option)
		}))
		return value
	}
}

func (w *world) publishClose(conn *net.TCPConn) {
	w.equal(w.post(string(secret), `{"items":[{"channel":"news","ws-message":{"action":"close","code":4001}}]}`), http.StatusOK)
	frame := make([]byte, 4)
	_, err := io.ReadFull(conn, frame)
	w.check(err)
	w.equal(string(frame), "\x88\x02\x0f\xa1")
}

func bulk(i int) string      { return fmt.Sprintf("%08d", i) + strings.Repeat(".", 32<<10-8) }
func bulkFrame(i int) string { return "\x82\xfe\x80\x00\x00\x00\x00\x00" + bulk(i) }

// upload sends 10 MiB, or as much of it as the kernel will hold, and returns how many messages were acknowledged.
func (w *world) upload(conn *net.TCPConn) int {
	giveUp, sent := time.Now().Add(10*time.Second), 0
	w.check(conn.SetWriteDeadline(giveUp))
	for i := range 320 {
		n, _ := io.WriteString(conn, bulkFrame(i))
		sent += n
	}
	w.eventually(func() bool { return unacknowledged(conn) == 0 || time.Now().After(giveUp) })
	return (sent - unacknowledged(conn)) / len(bulkFrame(0))
}

// L38. It takes a tcp_rmem of over 20 MiB, as recent kernels have, to hold enough to show the bug.
func TestALargeReceiveBufferReachesTheBackendAfterAClose(t *testing.T) {
	t.Parallel()
	for name, moves := range map[string]bool{"it stays": false, "it moves": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Outage: time.Hour})
			conn, set := w.dialTapped()
			set(unix.SO_RCVLOWAT, 16<<20) // which grows the buffer, with no privilege
			set(unix.SO_RCVLOWAT, 1)
			w.takeBackendAway()
			count := w.upload(conn)
			t.Log(count, "messages were acknowledged")
			if w.publishClose(conn); moves {
				w.move()
			}
			w.first.Store(nil)
			for i := range count {
				if got := w.nextHeard(); got != "BINARY "+bulk(i)+" ada" {
					t.Fatalf("after %d of %d messages, the backend heard %.20q", i, count, got)
				}
			}
		})
	}
}

// L39. Each move comes between two calls, so the next proxy starts with nothing but what is in the socket.
func TestMovesAfterTheClientsTimeIsUpLoseNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Outage: time.Hour})
	conn, set := w.dialTapped()
	set(unix.SO_RCVLOWAT, 2<<20) // which grows the buffer
	set(unix.SO_RCVLOWAT, 1)
	w.takeBackendAway()
	const count = 24
	for i := range count {
		_, err := io.WriteString(conn, bulkFrame(i))
		w.check(err)
	}
	w.eventually(func() bool { return unacknowledged(conn) == 0 })
	w.publishClose(conn)
	time.Sleep(5 * time.Second)
	w.intercept(func(http.ResponseWriter, *http.Request) bool {
		time.Sleep(100 * time.Millisecond) // for a move to be asked for
		return false
	})
	for i := range count {
		if got := w.nextHeard(); got != "BINARY "+bulk(i)+" ada" {
			t.Fatalf("after %d of %d messages, the backend heard %.20q", i, count, got)
		}
		if i%2 == 1 && i < count/2 {
			w.move()
		}
	}
}

// Its close frame may be waiting behind a backlog, so it has the whole 5 s, however much it sends.
func TestAClientThatNeverStopsSendingIsHeardForAWhile(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	conn, set := w.dialTapped()
	set(unix.SO_RCVBUF, 256<<10)
	w.intercept(func(http.ResponseWriter, *http.Request) bool {
		time.Sleep(5 * time.Millisecond) // so that the client is always ahead
		return false
	})
	began := time.Now()
	w.publishClose(conn)
	go func() {
		for err := error(nil); err == nil; {
			_, err = io.WriteString(conn, bulkFrame(0))
		}
	}()
	for event := "BINARY"; strings.HasPrefix(event, "BINARY"); {
		event = w.nextHeard()
	}
	if took := time.Since(began); took < 5*time.Second {
		t.Errorf("the proxy stopped listening after %v", took)
	}
}

func (w *world) nextHeard() (event string) {
	select {
	case event = <-w.heard:
	case <-w.ctx.Done():
		w.Fatal("the backend has heard nothing more")
	}
	return event
}
