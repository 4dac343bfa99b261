// Command specimen is the server with which the audit tries the library's promises. It was written from the package
// comments alone. It prints a line that begins with "broken" when the library does what those rule out.
//
// Its arguments are pairs of a port and a manner. All but http echo, and add each byte's offset to it,
// so that a client sees it if the state is lost or stale.
package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater/relay"
)

const nobody, maxState = 65534, 4096

var manners = map[string]func(relay.Listener) error{
	"served": func(ln relay.Listener) error { return relay.Serve(ln, serve) },
	"parked": func(ln relay.Listener) error { return relay.ServeParked(ln, park) },
	"http":   serveHTTP,
	"plain": func(ln relay.Listener) error {
		for {
			c, err := ln.Accept()
			if err != nil {
				return err
			}
			go servePlainly(c)
		}
	},
	"rejecting": func(ln relay.Listener) error {
		ln.CheckState(func([]byte) error { return errors.New("a state from the future") })
		return relay.Serve(ln, serve)
	},
	"oversized": func(ln relay.Listener) error {
		return relay.Serve(ln, func(c relay.Conn) { serve(padded{c}) })
	},
	"staying": func(ln relay.Listener) error {
		return relay.Serve(ln, func(c relay.Conn) { defer c.Stay()(); serve(c) })
	},
	"pinned": func(ln relay.Listener) error {
		return relay.Serve(ln, func(c relay.Conn) { c.Pin("a specimen is pinned"); serve(c) })
	},
	"careless": func(ln relay.Listener) error {
		return relay.Serve(ln, func(c relay.Conn) { servePlainly(c) })
	},
}

func main() {
	if err := errors.Join(syscall.Setgid(nobody), syscall.Setuid(nobody)); err != nil {
		log.Fatal(err)
	}
	ended := make(chan error)
	for args := os.Args[1:]; len(args) > 1; args = args[2:] {
		ln, err := relay.ListenConfig{MaxState: maxState}.Listen("tcp", ":"+args[0])
		if err != nil {
			log.Fatal(err)
		}
		manner := manners[args[1]]
		go func() { ended <- manner(ln) }()
	}
	fmt.Println("listening")
	log.Fatal(<-ended)
}

// An offset is the whole of a connection's state.
type offset uint64

func restore(c relay.Conn) offset {
	if !c.Resumed() {
		return 0
	}
	return offset(binary.BigEndian.Uint64(c.State()))
}

func (o *offset) state() []byte { return binary.BigEndian.AppendUint64(nil, uint64(*o)) }

func (o *offset) answer(c net.Conn, b []byte) error {
	if *o == 0 && string(b) == "panic" {
		panic("as the client asked")
	}
	for i := range b {
		b[i] += byte(*o % 251)
		*o++
	}
	_, err := c.Write(b)
	return err
}

func serve(c relay.Conn) {
	at, buf := restore(c), make([]byte, 4096)
	for {
		n, err := c.Read(buf)
		if err == nil {
			select { // it takes its time, so that moves often find it with input in hand
			case <-c.Moving():
				c.Unread(buf[:n])
				err = relay.ErrMoving
			case <-time.After(rand.N(20 * time.Millisecond)):
				err = at.answer(c, buf[:n])
			}
		}
		if errors.Is(err, relay.ErrMoving) {
			_ = c.Handoff(at.state()) // the client sees any failure
			if n, err := c.Write([]byte("too late")); n > 0 || err == nil {
				fmt.Println("broken: a Write after Handoff returned", n, err)
			}
		}
		if err != nil {
			return
		}
	}
}

// servePlainly takes ErrMoving for the end, like any other error.
func servePlainly(c net.Conn) {
	defer c.Close()
	var at offset
	for buf := make([]byte, 4096); ; {
		if n, err := c.Read(buf); err != nil || at.answer(c, buf[:n]) != nil {
			return
		}
	}
}

type padded struct{ relay.Conn }

func (p padded) Handoff(state []byte) error {
	return p.Conn.Handoff(append(state, make([]byte, maxState)...))
}

// A parked connection is also woken at random, from outside.
type parked struct {
	offset
	conn  relay.Conn
	awake atomic.Bool
}

func park(c relay.Conn) (relay.Handler, error) { return &parked{offset: restore(c), conn: c}, nil }

func (p *parked) Save() ([]byte, error) { return p.state(), nil }

func (p *parked) Ready() error {
	if p.awake.Swap(true) {
		fmt.Println("broken: a connection was woken twice at once")
	}
	defer p.awake.Store(false)
	for buf := make([]byte, 4096); ; {
		n, err := p.conn.Read(buf)
		if err != nil {
			return err
		}
		if rand.N(4) == 0 { // not always, or that would make up for a wake that was missed
			time.AfterFunc(rand.N(2*time.Millisecond), p.conn.Wake)
			time.Sleep(time.Millisecond)
		}
		if err := p.answer(p.conn, buf[:n]); err != nil {
			return err
		}
	}
}
