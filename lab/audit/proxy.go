package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/coder/websocket"
)

const proxyPort, proxyTLSPort = 7080, 7443

const flushed = "FLUSHED\n"

func (c *conn) proxied() bool { return c.port == proxyPort || c.port == proxyTLSPort }

// habits are those of the proxy's clients.
func (b *backend) habits() []habit {
	return []habit{
		{kind: "grip", share: 30, port: proxyPort, pace: sec, talk: b.socketClient},
		{kind: "grip-tls", share: 30, port: proxyTLSPort, pace: sec, talk: b.socketClient},
		{kind: "grip-idle", share: 5, port: proxyTLSPort, pace: 30 * sec, talk: b.socketClient},
		{kind: "grip-brief", share: 3, port: proxyPort, pace: sec, life: 3 * sec, talk: b.socketClient},
		{kind: "grip-tls-brief", share: 3, port: proxyTLSPort, pace: sec, life: 3 * sec, talk: b.socketClient},
		{kind: "grip-halting", share: 2, port: proxyPort, pace: 2 * sec, halting: true, talk: b.socketClient},
		{kind: "grip-tls-halting", share: 2, port: proxyTLSPort, pace: 2 * sec, halting: true, talk: b.socketClient},
		{kind: "grip-slow", share: 5, port: proxyTLSPort, pace: sec, nap: 10 * sec, talk: b.socketClient},
		{kind: "stream", share: 8, port: proxyPort, talk: b.streamClient},
		{kind: "stream-tls", share: 8, port: proxyTLSPort, talk: b.streamClient},
		{kind: "stream-slow", share: 4, port: proxyPort, nap: 10 * sec, talk: b.streamClient},
	}
}

// A haltingConn stops in the middle of a frame or a TLS record.
type haltingConn struct {
	net.Conn
	client client
}

func (h *haltingConn) Write(b []byte) (int, error) { return len(b), h.client.write(h.Conn, b) }

// viaProxy returns an HTTP client that has only c's connection.
func (c *client) viaProxy() *http.Client {
	conn := net.Conn(c.socket)
	if c.halting {
		conn, c.halting = &haltingConn{conn, client{habit: c.habit, rand: fork(c.rand), stay: c.stay}}, false
	}
	if c.port == proxyTLSPort {
		conn = tls.Client(conn, c.tls)
	}
	if c.behind != "" {
		conn = trailingConn{conn, c.behind}
	}
	return &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}}
}

func (b *backend) socketClient(c *client) error {
	url := fmt.Sprint("ws://proxy/ws/", c.log.local.Port())
	ws, _, err := websocket.Dial(context.Background(), url, &websocket.DialOptions{HTTPClient: c.viaProxy(), HTTPHeader: c.header}) //nolint:bodyclose // Dial owns it
	if err != nil {
		return err
	}
	return b.talk(c, websocket.NetConn(context.Background(), ws, websocket.MessageText), "PONG bye ", func(send sender) {
		say := func(due instant, format string, args ...any) { send(due, fmt.Appendf(nil, format+"\n", args...)) }
		say(now(), "LOGIN u%d", c.log.local.Port())
		c.chatter(say, "p")
		say(now(), "PING bye")
	})
}

// streamClient holds an HTTP response open. Its request goes in the record as a SUB.
func (b *backend) streamClient(c *client) error {
	topic := "p" + c.topic()
	c.log.sent.add(now(), []byte("SUB "+topic+"\n"))
	response, err := c.viaProxy().Get(fmt.Sprintf("http://proxy/stream/%d?topic=%s", c.log.local.Port(), topic))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("got %d", response.StatusCode)
	}
	stream := struct {
		io.Reader
		io.Writer
	}{response.Body, io.Discard}
	return b.talk(c, stream, "", func(sender) { <-c.stay.Done() })
}

// talk follows a script. After its last reply, it publishes a message to c alone, and reads up to that.
// So all that was published before is owed to c.
func (b *backend) talk(c *client, stream io.ReadWriter, lastReply string, script func(sender)) error {
	justGot := func(text string) bool {
		return bytes.Contains(c.log.got.bytes[max(0, len(c.log.got.bytes)-2*readSize):], []byte(text))
	}
	replied, hasReplied := context.WithCancel(context.Background())
	defer hasReplied()
	finished := func() bool {
		if justGot(lastReply) {
			hasReplied()
		}
		return justGot(flushed)
	}
	err := c.converse(stream, finished, func(send sender) {
		script(send)
		select {
		case <-replied.Done():
			c.log.flushed = now()
			b.publish(fmt.Sprint("to", c.log.local.Port()), func(int) string { return flushed })
		case <-c.hungUp:
		}
	})
	if err == nil && !finished() {
		return io.ErrUnexpectedEOF
	}
	return err
}
