package pairs

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"syscall"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytls"
)

const plainPort, tlsPort, backendPort, uploadPort = 7201, 7202, 7203, 7204

func TestMain(m *testing.M) {
	if os.Getenv("RELAY_TEST_BACKEND4") != "" {
		runWorker()
		return
	}
	m.Run()
}

// runWorker serves until its standard input ends, and then retires.
func runWorker() {
	plain, plainErr := relay.Listen("tcp", fmt.Sprint(":", plainPort))
	secure, secureErr := relay.Listen("tcp", fmt.Sprint(":", tlsPort))
	uploads, uploadsErr := relay.Listen("tcp", fmt.Sprint(":", uploadPort))
	if err := errors.Join(plainErr, secureErr, uploadsErr); err != nil {
		log.Fatal(err)
	}
	secure = relaytls.NewListener(secure, &tls.Config{Certificates: httptest.NewTLSServer(nil).TLS.Certificates})
	go func() { _ = relay.Serve(plain, proxyBlocking) }()
	go func() {
		_ = relay.ServeParked(secure, func(c relay.Conn) (relay.Handler, error) { return &parkedProxy{client: c}, nil })
	}()
	go func() { _ = relay.Serve(uploads, uploadTo) }()
	fmt.Println("listening")
	_, _ = io.Copy(io.Discard, os.Stdin)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	err := errors.Join(plain.Retire(ctx), secure.Retire(ctx))
	if cancel(); err != nil {
		log.Fatal(err)
	}
}

// uploadTo sends as many bytes as its client says, to the backend that it names. It answers with the error.
func uploadTo(c relay.Conn) {
	var backend string
	var size int64
	_, _ = fmt.Fscanln(c, &backend, &size) // Dial refuses what a failure leaves
	leg, err := relay.Dial(context.Background(), c, backend)
	if err == nil {
		narrow(leg)
		leg.Park(func() {})
		_, err = io.CopyN(leg, rand.NewChaCha8([32]byte{}), size)
	}
	fmt.Fprintln(c, err)
	c.Stay() // until the client has closed
	_, _ = io.Copy(io.Discard, c)
}

func legOf(c relay.Conn) (relay.Conn, error) {
	if legs := relay.Legs(c); len(legs) > 0 {
		return legs[0], nil
	}
	backend := os.Getenv("RELAY_TEST_BACKEND6")
	if c.RemoteAddr().(*net.TCPAddr).IP.To4() != nil {
		backend = os.Getenv("RELAY_TEST_BACKEND4")
	}
	leg, err := relay.Dial(context.Background(), c, backend)
	if err == nil {
		narrow(c)
		narrow(leg)
	}
	return leg, err
}

// narrow shrinks the kernel's buffer, so that a stall leaves a backlog to be moved.
func narrow(c relay.Conn) {
	if secure, ok := c.(*relaytls.Conn); ok {
		c = secure.NetConn()
	}
	raw, _ := c.(syscall.Conn).SyscallConn() // it never fails
	_ = raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 128<<10) })
}

func proxyBlocking(c relay.Conn) {
	pass := func(to, from relay.Conn) error {
		if _, err := io.Copy(to, from); err != nil {
			return err
		}
		return to.CloseWrite()
	}
	leg, err := legOf(c)
	if err == nil {
		up := make(chan error)
		go func() { up <- pass(leg, c) }()
		err = errors.Join(pass(c, leg), <-up)
	}
	if errors.Is(err, relay.ErrMoving) {
		err = c.Handoff(nil)
	}
	if err != nil {
		log.Print(err)
	}
}

type parkedProxy struct{ client, leg relay.Conn }

func (p *parkedProxy) Save() ([]byte, error) { return nil, nil }

func (p *parkedProxy) Ready() (err error) {
	if p.leg == nil {
		if p.leg, err = legOf(p.client); err != nil {
			return err
		}
		p.leg.Park(p.client.Wake)
	}
	upEnded, upErr := passReady(p.leg, p.client)
	downEnded, downErr := passReady(p.client, p.leg)
	if upEnded && downEnded {
		return io.EOF
	}
	return errors.Join(upErr, downErr)
}

func passReady(to, from relay.Conn) (ended bool, err error) {
	for buffer := make([]byte, 16<<10); to.Backlog() == 0 && err == nil; {
		var n int
		switch n, err = from.Read(buffer); {
		case n > 0:
			_, err = to.Write(buffer[:n])
		case errors.Is(err, io.EOF):
			return true, to.CloseWrite()
		case errors.Is(err, relay.ErrWouldBlock):
			return false, nil
		}
	}
	return false, err
}
