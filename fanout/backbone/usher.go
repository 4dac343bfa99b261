package backbone

import (
	"io"
	"net"
	"time"

	"github.com/nats-io/nats-server/v2/server"
)

// usher joins each caller to the NATS that is running, until the listener is closed.
func (s *Server) usher() {
	for {
		outer, err := s.door.Accept()
		if err != nil {
			return
		}
		inner, err := s.running.Load().InProcessConn()
		if err != nil { // it is being restarted
			outer.Close()
			continue
		}
		go carry(inner, outer)
		go carry(impatient{outer}, inner)
	}
}

func carry(to, from net.Conn) {
	_, _ = io.Copy(to, from)
	to.Close()
	from.Close()
}

// An impatient connection gives up on a caller that has stopped reading, as NATS does. NATS cannot close it.
type impatient struct{ net.Conn }

func (c impatient) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(server.DEFAULT_FLUSH_DEADLINE))
	return c.Conn.Write(p)
}

// inProcess is the dialer of the server's own clients.
type inProcess struct{ nats *server.Server }

func (d inProcess) Dial(string, string) (net.Conn, error) { return d.nats.InProcessConn() }
