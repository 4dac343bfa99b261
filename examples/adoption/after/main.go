// This server answers each line with its number. docs/guides/adoption.md compares the
// version in before with the one in after.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/tidewater/relay"
)

func main() {
	ln, err := relay.Listen("tcp", os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	ln.CheckState(func(state []byte) error { return json.Unmarshal(state, new(session)) })
	stopped, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	context.AfterFunc(stopped, func() { stop(); _ = ln.Retire(context.Background()) })
	log.Print("listening on ", ln.Addr())
	for {
		c, err := ln.AcceptConn()
		if errors.Is(err, net.ErrClosed) {
			return // it has retired
		}
		if err != nil {
			log.Fatal(err)
		}
		go handle(c)
	}
}

type session struct {
	Lines int
}

func handle(c relay.Conn) {
	defer c.Close()
	var s session
	if c.Resumed() {
		_ = json.Unmarshal(c.State(), &s) // CheckState has vetted it
	}
	r := bufio.NewReader(c)
	for {
		line, err := r.ReadSlice('\n')
		if errors.Is(err, relay.ErrMoving) {
			c.Unread(line) // the part of a line that has arrived so far
			state, _ := json.Marshal(s)
			_ = c.Handoff(state)
		}
		if err != nil {
			return
		}
		s.Lines++
		if _, err := fmt.Fprintf(c, "%d %s", s.Lines, line); err != nil {
			return
		}
	}
}
