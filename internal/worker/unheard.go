//go:build linux

package worker

import (
	"time"

	"golang.org/x/sys/unix"
)

// A client that stalls its handshake and one that is behind a cut both send nothing. Only the first answers a keepalive.

// probing is the options that send one each second, for longer than a handshake lives.
var probing = [...]struct{ level, name, value int }{
	{unix.IPPROTO_TCP, unix.TCP_KEEPCNT, 127},
	{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1},
	{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 1},
	{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
}

// keepAlives has a value for each of those.
type keepAlives [len(probing)]int

// unheardAfter is time for a keepalive and its answer, on a slow path.
const unheardAfter = 3 * time.Second

// Unheard is part of [Base].
func (c *Conn) Unheard() (d time.Duration) {
	_ = c.do("stay", func(s *socket) {
		if c.greeting == nil {
			return
		}
		if c.ownKeepAlives == nil {
			c.startProbing()
			return
		}
		info := s.tcpInfo()
		silence := time.Duration(info.Last_ack_recv) * time.Millisecond
		if silence >= unheardAfter && (info.Snd_wnd > 0 || s.unanswered()) { // a shut window is probed more and more seldom
			d = silence
		}
	})
	return d
}

func (c *Conn) startProbing() {
	c.ownKeepAlives = new(keepAlives)
	for i, o := range probing {
		c.ownKeepAlives[i], _ = unix.GetsockoptInt(c.socket.fd, o.level, o.name) // these fail only for a bad descriptor
		_ = unix.SetsockoptInt(c.socket.fd, o.level, o.name, o.value)
	}
}

// stopProbing puts the application's options back, before it or another worker has the socket.
func (c *Conn) stopProbing() {
	if c.ownKeepAlives == nil {
		return
	}
	for i, o := range probing {
		_ = unix.SetsockoptInt(c.socket.fd, o.level, o.name, c.ownKeepAlives[i])
	}
	c.ownKeepAlives = nil
}
