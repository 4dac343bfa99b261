package backbone

import (
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/loopback"
)

// RequireToken refuses every client that was not made with nats.Token(token). An empty one is none.
func RequireToken(token string) Option { return func(s *Server) { s.token = token } }

// AdmitAnybody lets whoever can reach the port read and write every topic, unless there is a token.
func AdmitAnybody() Option { return func(s *Server) { s.open = true } }

// ErrNoToken is wrapped by the error for a log that other hosts could reach, and that could not tell them from strangers.
var ErrNoToken = errors.New("other hosts can reach that address, so it needs a token")

// unguarded is true if nobody has said whom to admit.
func (s *Server) unguarded() bool { return s.token == "" && s.behind == nil && !s.open }

// localUsers admits this process's user, root and the users of services.
type localUsers struct{ nats *server.Server }

func (u *localUsers) Check(c server.ClientAuthentication) bool {
	caller, ok := c.RemoteAddress().(*net.TCPAddr)
	if !ok {
		return c.RemoteAddress() != nil // it is in this process, unless it has gone
	}
	own := u.nats.Addr()
	if own == nil { // it is stopping
		return false
	}
	err := loopback.CheckCaller(own, caller)
	if err != nil {
		slog.Debug("the log has refused a caller", "caller", caller, "err", err)
	}
	return err == nil
}

// knowsUsers tries the kernel with a listener of its own, since NATS must be told before it has one.
func (s *Server) knowsUsers() bool {
	ln, err := net.Listen("tcp", net.JoinHostPort(s.addr.Addr().String(), "0"))
	if err != nil {
		return true // NATS will fail too, and say why
	}
	defer ln.Close()
	if !loopback.KnowsUsers(ln.Addr()) {
		slog.Warn("this kernel does not say who calls, so any user can read and forge the log's messages: give it a token")
		return false
	}
	return true
}

// A vetted connection believes no stranger on loopback. A socket has its user only once it has been accepted, which its first bytes show.
type vetted struct {
	net.Conn
	known bool
}

func (c *vetted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && !c.known {
		if err := loopback.CheckListener(c.Conn); err != nil {
			return 0, fmt.Errorf("%w: %w", nats.ErrAuthorization, err)
		}
		c.known = true
	}
	return n, err
}
