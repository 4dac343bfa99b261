// Echo sends every byte back, over connections that can move between hosts.
package main

import (
	"context"
	"flag"
	"log"
	"os/signal"
	"sync"
	"syscall"

	"github.com/tidewater/relay"
)

func main() {
	address := flag.String("listen", ":7000", "address to listen on")
	flag.Parse()
	ln, err := relay.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	stopped, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	context.AfterFunc(stopped, func() {
		stop()                              // so a second signal ends it at once
		_ = ln.Retire(context.Background()) // which ends ServeParked when other workers have every connection
	})
	go relay.SaveWakeups(context.Background())
	if err := relay.ServeParked(ln, open); err != nil {
		log.Fatal(err)
	}
}

// An echo is one connection. It has no goroutine, and no buffer but while it is ready.
type echo struct{ conn relay.Conn }

func open(c relay.Conn) (relay.Handler, error) { return echo{c}, nil }

var buffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

func (e echo) Ready() error {
	buffer := buffers.Get().(*[32 << 10]byte)
	defer buffers.Put(buffer)
	for e.conn.Backlog() == 0 { // a client that does not read is not read
		n, err := e.conn.Read(buffer[:])
		if err != nil {
			return err
		}
		if _, err := e.conn.Write(buffer[:n]); err != nil {
			return err
		}
	}
	return nil
}

func (echo) Save() ([]byte, error) { return nil, nil } // it has no state of its own
