// Package health finds out whether a backend would serve a client. It connects from the host's own address.
package health

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"time"
)

const (
	// timeout lets one SYN be lost.
	timeout = 2 * time.Second
	// leastStay is how long a backend must keep a connection, besides twice the time that it took to make.
	leastStay = 100 * time.Millisecond
	// maxAnswer bounds what is read from a backend.
	maxAnswer = 64 << 10
)

// A Verdict is what a check has found. A greater one is worse.
type Verdict int

const (
	// Up is a backend that passes.
	Up Verdict = iota
	// Unwilling is one that is reached, and then closes or fails its HTTP check. That says nothing against this host.
	Unwilling
	// Unreachable is one with which this host can make no connection, or no TLS session.
	Unreachable
)

// A Check is how one backend is checked.
type Check struct {
	Address string
	Header  string             // is sent first
	TLS     func() *tls.Config // nil for none

	// With a Path, the backend must answer a GET with 2xx or 3xx. With none, it must not close at once.
	Host, Path string
}

// Run returns the verdict, and the reason if that is not Up.
func (c Check) Run(ctx context.Context) (Verdict, error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	tcp, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", c.Address)
	if err != nil {
		return Unreachable, err
	}
	defer tcp.Close()
	_ = tcp.SetDeadline(began.Add(timeout))
	_, _ = io.WriteString(tcp, c.Header) // the next step finds out
	conn := tcp
	if c.TLS != nil {
		secure := tls.Client(tcp, c.config())
		defer secure.Close()
		if err := secure.HandshakeContext(ctx); err != nil {
			return Unreachable, err
		}
		conn = secure
	}
	if c.Path == "" {
		err = stay(conn, leastStay+2*time.Since(began))
	} else {
		err = c.get(ctx, conn)
	}
	switch {
	case err == nil:
		return Up, nil
	case IsAlert(err): // in TLS 1.3, our certificate is refused only after our side of the handshake
		return Unreachable, err
	}
	return Unwilling, err
}

// config offers what a client's leg would. A GET is in HTTP/1.1, unless clients use only HTTP/2.
func (c Check) config() *tls.Config {
	config := c.TLS()
	switch {
	case c.Path == "":
	case slices.Contains(config.NextProtos, "http/1.1"):
		config.NextProtos = []string{"http/1.1"}
	case slices.Contains(config.NextProtos, "h2"):
		config.NextProtos = []string{"h2", "http/1.1"}
	default:
		config.NextProtos = nil
	}
	return config
}

// IsAlert reports whether err is a TLS alert from the peer.
func IsAlert(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "remote error"
}

// stay fails if the backend ends the connection within d, whatever it has said.
func stay(conn net.Conn, d time.Duration) error {
	_ = conn.SetReadDeadline(time.Now().Add(d))
	if _, err := io.CopyN(io.Discard, conn, maxAnswer); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("it closes at once: %w", err)
	}
	return nil
}

func (c Check) get(ctx context.Context, conn net.Conn) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://backend"+c.Path, nil)
	if err != nil {
		return err
	}
	request.Host, request.Close = c.Host, true
	request.Header.Set("User-Agent", "relay-edge")
	ask := askHTTP1
	if secure, ok := conn.(*tls.Conn); ok && secure.ConnectionState().NegotiatedProtocol == "h2" {
		ask = askHTTP2
	}
	if status, err := ask(conn, request); err != nil {
		return fmt.Errorf("GET %s: %w", c.Path, err)
	} else if status >= 400 {
		return fmt.Errorf("GET %s: it answers %d", c.Path, status)
	}
	return nil
}

func askHTTP1(conn net.Conn, request *http.Request) (status int, _ error) {
	_ = request.Write(conn) // the answer may say why it failed
	for answer := bufio.NewReader(io.LimitReader(conn, maxAnswer)); status < 200; {
		response, err := http.ReadResponse(answer, request) //nolint:bodyclose // that would wait for a body, and the connection is closed
		if err != nil {
			return 0, err
		}
		status = response.StatusCode
	}
	return status, nil
}

func askHTTP2(conn net.Conn, request *http.Request) (status int, _ error) {
	transport := http.Transport{
		DialTLSContext:    func(context.Context, string, string) (net.Conn, error) { return conn, nil },
		ForceAttemptHTTP2: true, MaxResponseHeaderBytes: maxAnswer,
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}
