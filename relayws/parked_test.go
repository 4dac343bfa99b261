package relayws

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay"
)

// parkedNumber is the handler number, with no goroutine.
type parkedNumber struct {
	conn  *Conn
	count byte
}

func openNumber(c relay.Conn) (relay.Handler, error) {
	return &parkedNumber{c.(*Conn), append(c.State(), 0)[0]}, nil
}

func (p *parkedNumber) Save() ([]byte, error) { return []byte{p.count}, nil }

func (p *parkedNumber) Ready() error {
	for ; p.conn.Backlog() == 0; p.count++ {
		typ, message, err := p.conn.ReadMessage()
		if err == nil {
			err = p.conn.WriteMessage(typ, numbered(p.count, message))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// interrupted calls between in the middle of each Write.
type interrupted struct {
	net.Conn
	between func()
}

func (c *interrupted) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p[:len(p)/2])
	if err != nil {
		return n, err
	}
	c.between()
	rest, err := c.Conn.Write(p[n:])
	return n + rest, err
}

func TestParkedConnectionsMoveInTheMiddleOfRecordsAndFrames(t *testing.T) {
	s := newStack(t)
	here, there := s.listen(), s.listen()
	for _, ln := range []relay.Listener{here, there} {
		go func() { _ = relay.ServeParked(ln, openNumber) }()
	}
	socket := &interrupted{s.Dial(here), func() {}}
	client := tls.Client(socket, s.client)
	send(t, client, []byte(upgradeRequest))
	expect(t, client, upgradeResponse)
	socket.between = func() {
		s.Move(here, there)
		here, there = there, here
	}

	p := &pair{client: client}
	for i, size := range []int{1, 700, 100_000} {
		message := strings.Repeat("x", size)
		send(t, client, clientFrame(opPing, true, "?"), clientFrame(opText, true, message), clientFrame(opText, true, "next"))
		p.expectFrame(t, opPong, "?")
		p.expectFrame(t, opText, string(numbered(byte(2*i), []byte(message))))
		p.expectFrame(t, opText, string(numbered(byte(2*i+1), []byte("next"))))
	}
}

func TestAParkedClientThatPingsAndNeverReadsFillsNoBacklog(t *testing.T) {
	s := newStack(t)
	p := s.connect(s.listen())
	read := make(chan struct{})
	p.server.Park(func() {
		if _, _, err := p.server.ReadMessage(); err == nil {
			close(read)
		}
	})
	for p.server.Backlog() < maxBacklogForPongs {
		must(t, p.server.WriteMessage(Binary, make([]byte, 1<<20)))
	}
	must(t, p.server.WriteMessage(Binary, make([]byte, 4<<20))) // more than the kernel may yet take
	before := p.server.Backlog()
	for range 20_000 {
		send(t, p.client, clientFrame(opPing, true, strings.Repeat("?", maxControlPayload)))
	}
	send(t, p.client, clientFrame(opText, true, "last"))
	if <-read; p.server.Backlog() > before {
		t.Errorf("the backlog grew from %d to %d", before, p.server.Backlog())
	}
}

func TestAPingIsAnsweredOnceTheBacklogHasBeenSent(t *testing.T) {
	s := newStack(t)
	p := s.connect(s.listen())
	read := make(chan struct{})
	p.server.Park(func() {
		if _, _, err := p.server.ReadMessage(); err == nil {
			close(read)
		}
	})
	message, count := make([]byte, 1<<20), 0
	for ; p.server.Backlog() < 4<<20; count++ { // more than the kernel may yet take
		must(t, p.server.WriteMessage(Binary, message))
	}
	send(t, p.client, clientFrame(opPing, true, "?"), clientFrame(opText, true, "last"))
	<-read
	must(t, p.client.SetReadDeadline(time.Now().Add(20*time.Second)))
	for range count {
		p.expectFrame(t, opBinary, string(message))
	}
	p.expectFrame(t, opPong, "?")
}
