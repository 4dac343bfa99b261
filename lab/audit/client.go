package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/coder/websocket"
)

const (
	topics     = 150
	floodTopic = "flood"
	readSize   = 8192
)

// echo sends random bytes and a FIN, and reads to the end of the stream.
func (c *client) echo() error {
	var stream io.ReadWriter = c.socket
	if isGuests(c.port) {
		stream = &uncounted{ReadWriter: c.socket}
	}
	return c.converse(stream, func() bool { return false }, func(send sender) {
		if c.nap > 0 {
			send(now(), c.noise(20_000+c.rand.IntN(150_000)))
		}
		if c.pace > 0 {
			c.schedule(func(due instant) { send(due, c.noise(c.size())) })
		}
		_ = c.socket.CloseWrite() // the reader sees any failure
	})
}

func (c *client) tidewater() error {
	return c.session(func(say speaker) {
		for topic, on := range c.chatter(say, "") {
			if on {
				say(now(), "UNSUB %s", topic)
			}
		}
	})
}

// chatter subscribes, publishes and pings, in topics with a prefix. Slow readers take more of them, to fill their windows.
func (c *client) chatter(say speaker, prefix string) (subscribed map[string]bool) {
	subscribed = map[string]bool{}
	toggle := func(due instant, topic string) {
		say(due, "%s %s", map[bool]string{false: "SUB", true: "UNSUB"}[subscribed[topic]], prefix+topic)
		subscribed[topic] = !subscribed[topic]
	}
	mine := []string{c.topic(), c.topic()}
	toggle(now(), mine[0])
	for range int(c.nap.Seconds()) {
		toggle(now(), c.topic())
	}
	c.schedule(func(due instant) {
		switch n := c.rand.IntN(20); {
		case n < 4:
			say(due, "PUB %s %s", prefix+c.topic(), c.payload(c.size()/2))
		case n < 6:
			toggle(due, mine[n%2])
		case n < 7:
			say(due, "NONSENSE %d", due)
		default:
			say(due, "PING t%d", due)
		}
	})
	return subscribed
}

// flood publishes 10 MB in ten seconds, which is more than a subscriber may fall behind.
func (c *client) flood() error {
	return c.session(func(say speaker) {
		for i := 0; i < 200 && sleep(c.stay, 50*time.Millisecond); i++ {
			say(now(), "PUB %s %s", floodTopic, c.payload(25_000))
		}
	})
}

func (c *client) watchFlood() error {
	return c.session(func(say speaker) {
		say(now(), "SUB %s", floodTopic)
		<-c.stay.Done()
		say(now(), "UNSUB %s", floodTopic)
	})
}

type (
	sender  func(due instant, b []byte)
	speaker func(due instant, format string, args ...any)
)

// session logs in, follows the script, and leaves once a last PING is answered.
func (c *client) session(script func(speaker)) error {
	stream, err := c.wrap()
	if err != nil {
		return err
	}
	finished := func() bool {
		lines, whole := bytes.CutSuffix(c.log.got.bytes, []byte("\n"))
		last := lines[bytes.LastIndexByte(lines, '\n')+1:]
		return whole && (bytes.HasPrefix(last, []byte("PONG bye ")) || string(last) == "ERR slow")
	}
	err = c.converse(stream, finished, func(send sender) {
		say := func(due instant, format string, args ...any) { send(due, fmt.Appendf(nil, format+"\n", args...)) }
		say(now(), "LOGIN u%d", c.log.local.Port())
		script(say)
		say(now(), "PING bye")
		if half, ok := stream.(interface{ CloseWrite() error }); ok && c.rand.IntN(2) == 0 {
			_ = half.CloseWrite() // the reader sees any failure
		}
	})
	if err == nil && !finished() {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (c *client) wrap() (io.ReadWriter, error) {
	if c.port == tcpPort {
		return c.socket, nil
	}
	secure := tls.Client(c.socket, c.tls)
	if err := secure.Handshake(); err != nil || c.port == tlsPort {
		return secure, err
	}
	transport := &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return secure, nil }}
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}}
	ws, _, err := websocket.Dial(context.Background(), "wss://"+c.tls.ServerName+"/ws", options) //nolint:bodyclose // Dial owns it
	if err != nil {
		return nil, err
	}
	return websocket.NetConn(context.Background(), ws, websocket.MessageText), nil
}

// converse records both directions while the script writes, until the stream ends or finished says so.
func (c *client) converse(stream io.ReadWriter, finished func() bool, script func(sender)) error {
	naps, stay := fork(c.rand), c.stay
	if c.pace == 0 && c.life > 0 {
		stay = c.running // it has nothing to say, so its nap is its life
	}
	var hangUp context.CancelFunc
	c.stay, hangUp = context.WithCancel(c.stay)
	c.hungUp = make(chan struct{})
	written := make(chan error)
	go func() {
		var err error
		script(func(due instant, b []byte) {
			if err == nil {
				c.log.sent.add(due, b)
				err = c.write(stream, b)
			}
		})
		written <- err
	}()
	err := c.listen(stay, stream, finished, naps)
	hangUp()
	close(c.hungUp)
	if err == nil && echoes(c.port) && c.pace > 0 && stay.Err() == nil {
		err = errors.New("the server's FIN came before the client's")
	}
	_ = c.socket.SetWriteDeadline(time.Now().Add(time.Second))
	// A write on a socket that was reset never waits, so it met that deadline only because it began late.
	if unsent := <-written; !finished() && !errors.Is(err, syscall.ECONNRESET) {
		err = errors.Join(err, unsent)
	}
	return err
}

func (c *client) write(stream io.Writer, b []byte) error {
	if c.halting {
		part := c.rand.IntN(len(b))
		if _, err := stream.Write(b[:part]); err != nil {
			return err
		}
		sleep(c.stay, upTo(c.rand, 500*time.Millisecond))
		b = b[part:]
	}
	_, err := stream.Write(b)
	return err
}

func (c *client) listen(stay context.Context, stream io.Reader, finished func() bool, r *rand.Rand) error {
	buf, awake := make([]byte, readSize), now()
	for !finished() {
		if c.nap > 0 && now() >= awake {
			sleep(stay, c.nap/2+upTo(r, c.nap))
			awake = now() + c.nap/4
		}
		n, err := stream.Read(buf)
		c.log.got.add(now(), buf[:n])
		if err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken WebSocket
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// schedule calls send open loop. Clients' rates differ sixteenfold, and all burst for one second in ten.
func (c *client) schedule(send func(due instant)) {
	mean := float64(c.pace) * math.Exp2(4*c.rand.Float64()-1.5)
	for due := now(); ; {
		gap := time.Duration(c.rand.ExpFloat64() * mean)
		if due%(10*time.Second) < time.Second {
			gap /= 4
		}
		if due += gap; !sleep(c.stay, due-now()) {
			return
		}
		send(due)
	}
}

func (c *client) size() int {
	if c.rand.IntN(100) == 0 {
		return 2 + c.rand.IntN(20_000)
	}
	return 2 + c.rand.IntN(400)
}

func (c *client) noise(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(c.rand.Uint32())
	}
	return b
}

func (c *client) topic() string { return fmt.Sprint("a", c.rand.IntN(topics)) }

// payload is unique, so that a message that was sequenced twice shows.
func (c *client) payload(n int) string {
	return fmt.Sprintf("%d-%d-%x", c.log.local.Port(), len(c.log.sent.bytes), c.noise(n))
}
