package api

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
)

// How long a caller must have said nothing before a stop closes its connection. Until then a request is likely to be on its way.
const (
	newSilence  = 5 * time.Second
	idleSilence = time.Second
)

// stopInterval is the time between a stop's looks at the connections.
const stopInterval = 10 * time.Millisecond

// A Server answers every request that reaches it, even as it stops. net/http's Shutdown drops those that it has yet to begin.
type Server struct {
	*http.Server
	port     net.Listener
	ended    chan struct{} // it accepts no more
	conns    sync.Map      // its keys are *patientConn
	stopping atomic.Bool
}

func (s *Server) enter(conn net.Conn, state http.ConnState) {
	switch c := conn.(*patientConn); state {
	case http.StateNew:
		c.silent.Store(new(awake.After(newSilence)))
		s.conns.Store(c, nil)
	case http.StateIdle:
		c.silent.Store(new(awake.After(idleSilence)))
	case http.StateClosed, http.StateHijacked:
		s.conns.Delete(c)
	}
}

// Stop closes the port, makes each connection's next answer its last, and returns when none is left. Each call has limits of its own.
func (s *Server) Stop() {
	s.stopping.Store(true)
	_ = s.port.Close()
	<-s.ended
	for open := true; open; time.Sleep(stopInterval) {
		open = false
		for key := range s.conns.Range {
			open = true
			key.(*patientConn).endIfSilent()
		}
	}
}

// endIfSilent interrupts the wait for a request. One that has been read all the same is answered.
func (c *patientConn) endIfSilent() {
	if limit := c.silent.Load(); limit != nil && limit.Passed() {
		_ = c.SetReadDeadline(time.Unix(1, 0))
	}
}
