// Echo sends every byte back, over connections that can move between hosts.
package main

import (
	"context"
	"errors"
	"flag"
	"io"
	"log"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater/relay"
)

func main() {
	address := flag.String("listen", ":7000", "address to listen on")
	flag.Parse()
	ln, err := relay.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) // connections outlive the terminal, and whoever reads the log
	stopped, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	context.AfterFunc(stopped, func() {
		stop() // so a second signal ends it at once
		retire(ln)
	})
	go relay.SaveWakeups(context.Background())
	if err := relay.ServeParked(ln, open); err != nil {
		log.Fatal(err)
	}
	for hasClients() {
		time.Sleep(10 * time.Millisecond)
	}
}

// An echo is one connection. It has no goroutine, and no buffer but while it is ready.
type echo struct{ conn relay.Conn }

var (
	clients   sync.Map    // of each echo's conn
	finishing atomic.Bool // each is to end once it is owed nothing
)

func open(c relay.Conn) (relay.Handler, error) {
	clients.Store(c, nil)
	return echo{c}, nil
}

var buffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

func (e echo) Ready() error {
	buffer := buffers.Get().(*[32 << 10]byte)
	defer buffers.Put(buffer)
	for e.conn.Backlog() == 0 { // a client that does not read is not read
		n, err := e.read(buffer[:])
		if err != nil {
			return err
		}
		if _, err := e.conn.Write(buffer[:n]); err != nil {
			return err
		}
	}
	return nil
}

// read ends a client that has been quiet for 5 s, if the worker is finishing.
func (e echo) read(p []byte) (int, error) {
	n, err := e.conn.Read(p)
	switch {
	case !finishing.Load():
	case errors.Is(err, relay.ErrWouldBlock):
		_ = e.conn.SetReadDeadline(time.Now().Add(5 * time.Second))
	case errors.Is(err, os.ErrDeadlineExceeded): // this process may have been paused, so look once more
		_ = e.conn.SetReadDeadline(time.Time{})
		if n, err = e.conn.Read(p); errors.Is(err, relay.ErrWouldBlock) {
			err = io.EOF
		}
	default:
		_ = e.conn.SetReadDeadline(time.Time{})
	}
	return n, err
}

func (e echo) Save() ([]byte, error) { return nil, e.Close() } // it has no state of its own

var _ io.Closer = echo{}

func (e echo) Close() error {
	clients.Delete(e.conn)
	return nil
}

func hasClients() bool {
	for range clients.Range {
		return true
	}
	return false
}

// retire hands the connections to other workers, and finishes any that none has taken in 30 s.
func retire(ln relay.Listener) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	if err := ln.Retire(ctx); err != nil {
		log.Print(err, "; closing each once it has been answered")
		finishing.Store(true)
		for c := range clients.Range {
			c.(relay.Conn).Wake()
		}
		_ = ln.Close()
	}
}
