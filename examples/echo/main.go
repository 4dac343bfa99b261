// Echo sends every byte back, over connections that can move between hosts.
package main

import (
	"context"
	"errors"
	"flag"
	"io"
	"log"
	"os/signal"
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
	stopped, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	context.AfterFunc(stopped, func() { retire(ln) })
	if err := relay.Serve(ln, echo); err != nil {
		log.Fatal(err)
	}
}

func echo(c relay.Conn) {
	_, err := io.CopyBuffer(c, c, make([]byte, 8<<10))
	if errors.Is(err, relay.ErrMoving) {
		_ = c.Handoff(nil) // echo has no state of its own
	}
}

// retire hands the connections to this host's other workers, which ends Serve.
func retire(ln relay.Listener) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	if err := ln.Retire(ctx); err != nil {
		log.Fatal(err)
	}
}
