// Package echoes is one service written against each of Relay's interfaces, so that the bench can compare them.
// Every connection keeps a state of a given size, which travels with it. One that arrives damaged ends the process.
package echoes

import (
	"bytes"
	"context"
	"crypto/tls"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"syscall"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relaytls"
	"github.com/tidewater/relay/relayws"
)

// A Server is one worker.
type Server struct {
	Interface         string // read, parked, relaytls, relayws, relayhttp or python
	Port, State       int
	CertFile, KeyFile string
}

// Serve returns only if it fails.
func (s Server) Serve() error {
	if s.Interface == "python" {
		return s.becomePython()
	}
	cert, err := tls.LoadX509KeyPair(s.CertFile, s.KeyFile)
	if err != nil {
		return err
	}
	config := &tls.Config{Certificates: []tls.Certificate{cert}}
	ln, err := relay.Listen("tcp", fmt.Sprint(":", s.Port))
	if err != nil {
		return err
	}
	first := make(state, s.State)
	_, _ = rand.NewChaCha8([32]byte{}).Read(first) // it never fails
	go relay.SaveWakeups(context.Background())
	switch s.Interface {
	case "read":
		return relay.Serve(ln, first.serve)
	case "parked":
		return relay.ServeParked(ln, first.open)
	case "relaytls":
		return relay.ServeParked(relaytls.NewListener(ln, config), first.open)
	case "relayws":
		return relay.ServeParked(relayws.NewListener(relaytls.NewListener(ln, config), relayws.Config{WriteType: relayws.Text}), first.open)
	case "relayhttp":
		return relayhttp.Serve(&http.Server{Handler: http.HandlerFunc(echoBody)}, ln)
	}
	return fmt.Errorf("there is no interface %q", s.Interface)
}

//go:embed echo.py
var script string

// becomePython needs examples/python in PYTHONPATH.
func (s Server) becomePython() error {
	const python = "/usr/bin/python3" // a lab's programs have no PATH
	return syscall.Exec(python, []string{python, "-B", "-c", script, strconv.Itoa(s.Port), strconv.Itoa(s.State)}, os.Environ())
}

type state []byte

// of returns a connection's own copy.
func (s state) of(c relay.Conn) []byte {
	if !c.Resumed() {
		return bytes.Clone(s)
	}
	if !bytes.Equal(c.State(), s) {
		log.Fatalf("the state of %v has arrived damaged", c.RemoteAddr())
	}
	return c.State()
}

func (s state) serve(c relay.Conn) {
	own := s.of(c)
	if _, err := io.CopyBuffer(c, c, make([]byte, 4<<10)); errors.Is(err, relay.ErrMoving) {
		_ = c.Handoff(own) // if it fails, the client will report that
	}
}

func (s state) open(c relay.Conn) (relay.Handler, error) { return &parked{c, s.of(c)}, nil }

type parked struct {
	conn  relay.Conn
	state []byte
}

func (p *parked) Save() ([]byte, error) { return p.state, nil }

func (p *parked) Ready() (err error) {
	buffer := layer.Borrow()
	defer buffer.Return()
	for n := 0; err == nil && p.conn.Backlog() == 0; {
		if n, err = p.conn.Read(buffer[:]); err == nil {
			_, err = p.conn.Write(buffer[:n])
		}
	}
	return err
}

// echoBody has no state, since HTTP keeps none between requests.
func echoBody(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body) // the client checks it
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body)
}
