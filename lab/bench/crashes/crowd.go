package crashes

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/lab"
)

const (
	messageSize = 200
	sendEvery   = time.Second
	// A visitor stands for the new clients. It gives up before TCP would repeat its SYN.
	visitEvery, visitorsPatience = 20 * time.Millisecond, 900 * time.Millisecond
	// A client that has had no echo for this long is waiting.
	unanswered = 5 * time.Second
)

var errWrong = errors.New("the echo differs")

// An Outcome is what the clients of one service saw. Times are from when the dead fell silent.
type Outcome struct {
	Told, Waiting       int
	Wrong               int // had a wrong echo, or lost a connection to a survivor
	FirstTold, LastTold time.Duration
	Served              time.Duration // when the last new client came that was not
}

type crowd struct {
	host    lab.NodeStatus
	service netip.AddrPort

	mu         sync.Mutex
	clients    []client
	turnedAway time.Time
}

type client struct {
	echoed, ended time.Time
	err           error
}

// gather connects n clients, which talk until ctx ends. So long, too, do visitors come.
func (c *crowd) gather(ctx context.Context, n int) error {
	c.clients = make([]client, n)
	for i := range c.clients {
		conn, err := c.dial(time.Now().Add(unanswered))
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		if err := errors.Join(echo(conn), conn.SetDeadline(time.Time{})); err != nil {
			return err
		}
		c.clients[i].echoed = time.Now()
		time.AfterFunc(mathrand.N(sendEvery), func() { c.talk(conn, &c.clients[i]) })
	}
	go func() {
		for tick := time.Tick(visitEvery); ctx.Err() == nil; <-tick {
			go c.visit()
		}
	}()
	return nil
}

func (c *crowd) dial(deadline time.Time) (conn net.Conn, err error) {
	err = c.host.Enter(func() (err error) {
		if conn, err = (&net.Dialer{Deadline: deadline}).Dial("tcp", c.service.String()); err != nil {
			return err
		}
		return conn.SetDeadline(deadline)
	})
	return conn, err
}

func echo(conn net.Conn) error {
	var sent, got [messageSize]byte
	rand.Read(sent[:])
	if _, err := conn.Write(sent[:]); err != nil {
		return err
	}
	if _, err := io.ReadFull(conn, got[:]); err != nil || got == sent {
		return err
	}
	return errWrong
}

func (c *crowd) talk(conn net.Conn, self *client) {
	for range time.Tick(sendEvery) {
		err := echo(conn)
		c.mu.Lock()
		if self.err = err; err == nil {
			self.echoed = time.Now()
		} else {
			self.ended = time.Now()
		}
		c.mu.Unlock()
		if err != nil {
			return
		}
	}
}

func (c *crowd) visit() {
	came := time.Now()
	conn, err := c.dial(came.Add(visitorsPatience))
	if err == nil {
		err = errors.Join(echo(conn), conn.Close())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil && came.After(c.turnedAway) {
		c.turnedAway = came
	}
}

func (c *crowd) outcome() (o Outcome) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var echoes, ends []time.Time
	for _, cl := range c.clients {
		switch {
		case errors.Is(cl.err, errWrong):
			o.Wrong++
		case cl.err != nil:
			echoes, ends = append(echoes, cl.echoed), append(ends, cl.ended)
		case time.Since(cl.echoed) > unanswered:
			o.Waiting++
		}
	}
	if o.Told = len(ends); o.Told > 0 {
		// Their last echoes are spread evenly over the time between two.
		slices.SortFunc(echoes, time.Time.Compare)
		lost := echoes[len(echoes)/2].Add(sendEvery / 2)
		late, _ := slices.BinarySearchFunc(echoes, lost.Add(2*sendEvery), time.Time.Compare)
		o.Wrong += len(echoes) - late
		o.FirstTold, o.LastTold = slices.MinFunc(ends, time.Time.Compare).Sub(lost), slices.MaxFunc(ends, time.Time.Compare).Sub(lost)
		o.Served = max(c.turnedAway.Sub(lost), 0)
	}
	return o
}
