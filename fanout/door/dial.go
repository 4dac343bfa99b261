package door

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/owner"
)

const (
	dialTimeout = 2 * time.Second
	maxGreeting = 64 << 10 // a NATS cluster's lists its members
)

// A Dialer makes a client's links, and says nothing to a server that might be an impostor. The embedded log must prove the secret.
// A NATS of the operator's own must demand TLS, or be on loopback and run by this user, root or a service.
type Dialer struct {
	// Secret may be empty for a log on loopback that has made its own, if this user can read that.
	Secret []byte
	// Strict refuses a NATS of the operator's own. Set it when the log is known to be the embedded one.
	Strict bool
}

// Dial makes a Dialer a [nats.CustomDialer].
func (d *Dialer) Dial(network, addr string) (net.Conn, error) {
	raw, err := net.DialTimeout(network, addr, dialTimeout)
	if err != nil {
		return nil, err
	}
	conn, _, err := d.Greet(raw)
	return conn, err
}

// Greet is Dial for a connection that has just been made, which it closes if it fails. proved is true for the embedded log.
func (d *Dialer) Greet(raw net.Conn) (conn net.Conn, proved bool, err error) {
	_ = raw.SetDeadline(time.Now().Add(dialTimeout))
	if conn, proved, err = d.greet(raw); err != nil {
		raw.Close()
	}
	_ = raw.SetDeadline(time.Time{})
	return conn, proved, err
}

func (d *Dialer) greet(raw net.Conn) (conn net.Conn, proved bool, err error) {
	in := bufio.NewReaderSize(raw, maxGreeting)
	line, err := in.ReadSlice('\n')
	if err != nil {
		return nil, false, err
	}
	var said info
	_ = json.Unmarshal(bytes.TrimPrefix(line, []byte("INFO ")), &said) // what is not NATS promises nothing
	switch {
	case said.Proof != 0:
		secret, err := d.secret(raw, said.SecretFile)
		if err != nil {
			return nil, false, fmt.Errorf("%w: this process has not been given the log's secret: %w", nats.ErrAuthorization, err)
		}
		conn, err = prove(readThrough{raw, in}, secret)
		return conn, err == nil, err
	case d.Strict:
		return nil, false, fmt.Errorf("%w: what answers does not prove that it has the secret. If it is a NATS of your own, begin its address with tls:// or nats://, and do not pass backbone.Secret", nats.ErrAuthorization)
	case !said.TLSRequired:
		if err := checkLocal(raw); err != nil {
			return nil, false, fmt.Errorf("%w: what answers proves no secret and has no TLS, and %w. Give a NATS of your own TLS", nats.ErrAuthorization, err)
		}
	}
	return readThrough{raw, io.MultiReader(bytes.NewReader(bytes.Clone(line)), in)}, false, nil
}

// secret returns the one that was given, or else the one that the log says it has made.
func (d *Dialer) secret(conn net.Conn, file string) ([]byte, error) {
	if len(d.Secret) > 0 {
		return d.Secret, nil
	} else if filepath.Base(file) != SecretFile {
		return nil, fmt.Errorf("set $%s. A log that was given none has it in %s, in its directory", SecretVariable, SecretFile)
	} else if err := checkLocal(conn); err != nil { // or it could name a secret of its own
		return nil, err
	}
	return ReadSecret(file)
}

func checkLocal(conn net.Conn) error {
	if !onLoopback(conn) {
		return errors.New("it is not on loopback")
	}
	return owner.Check(conn)
}

func onLoopback(conn net.Conn) bool {
	far, ok := conn.RemoteAddr().(*net.TCPAddr)
	return ok && far.IP.IsLoopback()
}

func prove(conn net.Conn, secret []byte) (net.Conn, error) {
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13}) // the proofs stand for certificates
	err := secure.Handshake()
	if err == nil {
		err = sendProof(secure, secret, byProxy)
	}
	if err == nil {
		err = expectProof(secure, secret, byLog)
	}
	if errors.Is(err, errNoProof) {
		return nil, fmt.Errorf("%w: the log has another secret", nats.ErrAuthorization)
	} else if err != nil {
		return nil, err
	}
	return abrupt{secure, conn}, nil
}

// An abrupt connection closes at once. TLS would first wait to say goodbye to a peer that may have stopped reading.
type abrupt struct {
	net.Conn
	under net.Conn
}

func (c abrupt) Close() error { return c.under.Close() }
