package door

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/loopback"
)

const (
	dialTimeout = 2 * time.Second
	maxGreeting = 64 << 10 // a NATS cluster's lists its members
)

// A Dialer makes a client's links. A NATS of the operator's own cannot prove that it knows the secret, so unless the Dialer
// is Strict, no proof is required of a log until that has given one. From then on, it always is. The zero Dialer only refuses strangers on loopback.
type Dialer struct {
	Secret []byte
	// Strict refuses an impostor from the first link on. It is off since it also refuses a NATS of the operator's own. Set it when the log is
	// known to be ours and to have the secret. There is no gain to measure. See journal/S6-log-open-to-all.md.
	Strict bool
	Memory string // a file that says that it has, until the operator removes it. Its directory is not made

	unwritten atomic.Bool // the log has proved itself, and the file could not be made
}

// Dial makes a Dialer a [nats.CustomDialer].
func (d *Dialer) Dial(network, addr string) (net.Conn, error) {
	raw, err := net.DialTimeout(network, addr, dialTimeout)
	if err != nil {
		return nil, err
	}
	_ = raw.SetDeadline(time.Now().Add(dialTimeout))
	conn, err := d.greet(raw)
	if err != nil {
		raw.Close()
		return nil, err
	}
	_ = raw.SetDeadline(time.Time{})
	return conn, nil
}

func (d *Dialer) greet(conn net.Conn) (net.Conn, error) {
	in := bufio.NewReaderSize(conn, maxGreeting)
	line, err := in.ReadSlice('\n')
	switch {
	case err != nil:
		return nil, err
	case string(line) == greeting:
		return d.prove(readThrough{conn, in})
	case d.Strict:
		return nil, fmt.Errorf("%w: what answers does not prove that it has the secret. If it is a NATS of your own, or a log of 0.1.0, give relay-proxy $RELAY_PROXY_OPEN_LOG=yes, or another program no secret", nats.ErrAuthorization)
	case d.hasProved():
		return nil, fmt.Errorf("%w: the log used to prove that it has the secret, and what answers now does not. If you have changed that, remove %s, or restart this if there is none", nats.ErrAuthorization, d.Memory)
	}
	if err := loopback.CheckListener(conn); err != nil {
		return nil, fmt.Errorf("%w: %w", nats.ErrAuthorization, err)
	}
	return readThrough{conn, io.MultiReader(bytes.NewReader(bytes.Clone(line)), in)}, nil
}

func (d *Dialer) prove(conn net.Conn) (net.Conn, error) {
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13}) // the proofs stand for certificates
	err := secure.Handshake()
	if err == nil {
		err = sendProof(secure, d.Secret, byProxy)
	}
	if err == nil {
		err = expectProof(secure, d.Secret, byLog)
	}
	if errors.Is(err, errNoProof) {
		return nil, fmt.Errorf("%w: the log has another secret", nats.ErrAuthorization)
	} else if err != nil {
		return nil, err
	}
	d.remember()
	return abrupt{secure, conn}, nil
}

func (d *Dialer) remember() {
	err := os.WriteFile(d.Memory, nil, 0o600)
	if warned := d.unwritten.Swap(err != nil); !warned && err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("cannot remember that the log has the secret", "error", err)
	}
}

func (d *Dialer) hasProved() bool {
	_, err := os.Stat(d.Memory)
	return d.unwritten.Load() || err == nil
}

// An abrupt connection closes at once. TLS would first wait to say goodbye to a peer that may have stopped reading.
type abrupt struct {
	net.Conn
	under net.Conn
}

func (c abrupt) Close() error { return c.under.Close() }
