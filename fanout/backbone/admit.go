package backbone

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/door"
	"github.com/tidewater/relay/fanout/loopback"
)

// RequireSecret admits only clients that were made with the same [Secret]. An empty one is none.
func RequireSecret(secret string) Option { return func(s *Server) { s.secret = secret } }

// Secret has a client and its log prove the secret to each other, without sending it, and encrypts their traffic.
// The client believes no other log. An empty one is none.
func Secret(secret string) nats.Option {
	if secret == "" {
		return func(*nats.Options) error { return nil }
	}
	return nats.SetCustomDialer(&door.Dialer{Secret: []byte(secret), Strict: true})
}

// AdmitAnybody lets whoever can reach the port read and write every topic, unless there is a secret.
//
// That spares giving every client a secret, and the cost of TLS, which was not measured. It is off since a stranger could forge any message.
// Use it only in a lab, or until an older fleet has its secret. See journal/S6-log-open-to-all.md.
func AdmitAnybody() Option { return func(s *Server) { s.open = true } }

// ErrNoSecret is wrapped by the error for a log that other hosts could reach, and that could not tell them from strangers.
var ErrNoSecret = errors.New("other hosts can reach that address, so the log and its clients need a secret")

// openAlias, on the loopback link, is root's word for AdmitAnybody, for every program in that network namespace.
// No address can stand for it: real networks use those that are set aside for tests, too.
const openAlias = "relay-open-log"

// guardedFile is in the directory of every log but one that an earlier release made, and that has been open ever since.
const guardedFile = "guarded"

// predatesSecrets is true of such a log. To refuse it would stop a working fleet, at its log's next restart.
func (s *Server) predatesSecrets() bool {
	_, data := os.Stat(filepath.Join(s.dataDir, server.JetStreamStoreDir))
	_, mark := os.Stat(filepath.Join(s.dataDir, guardedFile))
	return data == nil && errors.Is(mark, os.ErrNotExist)
}

// guard decides whom to admit.
func (s *Server) guard() (err error) {
	addr := s.addr.Addr().Unmap()
	switch {
	case s.secret != "" && s.behind != nil:
		return errors.New("a log that is behind a listener of yours cannot ask for a secret; use door.Listen")
	case s.secret != "":
		if s.behind, err = door.Listen(s.addr, []byte(s.secret)); err != nil {
			return err
		}
	case !s.unguarded() || addr.IsLoopback():
	case loopback.Alias() == openAlias || s.predatesSecrets():
		s.open = true
		slog.Warn("anybody who can reach the log can read and forge every message: give it and its clients a secret", "addr", s.addr)
		if s.predatesSecrets() {
			return nil
		}
	default:
		return ErrNoSecret
	}
	if err := errors.Join(os.MkdirAll(s.dataDir, 0o750), os.WriteFile(filepath.Join(s.dataDir, guardedFile), nil, 0o600)); err != nil {
		slog.Warn("cannot record that the log needs a secret", "err", err)
	}
	return nil
}

// unguarded is true if nobody has said whom to admit.
func (s *Server) unguarded() bool { return s.behind == nil && !s.open }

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
		slog.Warn("this kernel does not say who calls, so any user can read and forge the log's messages: give it a secret")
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
