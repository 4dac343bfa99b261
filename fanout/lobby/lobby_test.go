//go:build go1.25

package lobby

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// A caller is an endless stream of bytes.
type caller struct {
	net.Conn
	from   netip.Addr
	closed bool
}

func (c *caller) RemoteAddr() net.Addr       { return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.from, 1)) }
func (c *caller) Read(p []byte) (int, error) { return len(p), nil }
func (c *caller) Close() error               { c.closed = true; return nil }

func (l *Lobby) call(host int) *caller {
	c := &caller{from: netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)})}
	l.seat(c)
	l.trim(l.seats)
	return c
}

func TestTheGreediestAddressLosesItsOldestSeat(t *testing.T) {
	l := New(8)
	member, oldest := l.call(1), l.call(2)
	var newest *caller
	for range 100 {
		newest = l.call(2)
	}
	if member.closed || !oldest.closed || newest.closed || len(l.guests) != 8 {
		t.Errorf("closed: the member %v, the oldest %v, the newest %v; %d are left", member.closed, oldest.closed, newest.closed, len(l.guests))
	}
}

func TestAMembersAddressOutlastsAnyNumberOfOthers(t *testing.T) {
	l := New(8)
	if err := l.Handshake(l.call(1), func(net.Conn) error { return nil }); err != nil {
		t.Fatal(err)
	}
	_ = l.Handshake(l.call(2), func(net.Conn) error { return io.EOF })
	first, second, stranger := l.call(1), l.call(1), l.call(2)
	for host := range 1000 {
		l.call(3 + host)
	}
	if first.closed || second.closed || !stranger.closed || len(l.sources) > 8 {
		t.Errorf("closed: the member's %v and %v, the stranger's %v; %d addresses are kept", first.closed, second.closed, stranger.closed, len(l.sources))
	}
}

func TestOnlyAHandshakeIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(8)
		read := func(conn net.Conn) error {
			_, err := io.CopyN(io.Discard, conn, 1<<20)
			return err
		}
		if err := l.Handshake(l.call(1), read); !errors.Is(err, errTooLong) {
			t.Errorf("a long one: %v", err)
		}
		silent, _ := net.Pipe()
		if begun := time.Now(); l.Handshake(silent, read) == nil || time.Since(begun) != Patience {
			t.Errorf("a silent one took %v", time.Since(begun))
		}
		var admitted net.Conn
		member := l.call(1)
		err := l.Handshake(member, func(conn net.Conn) error { admitted = conn; return nil })
		if time.Sleep(time.Hour); err != nil || member.closed || read(admitted) != nil {
			t.Errorf("a member was cut off: %v", err)
		}
	})
}
