package main

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// proxyTricks drains beside clients that forge what only the proxy may say, or try to pin their connections.
func proxyTricks(r *round) {
	// If these events reached the backend, it would hear of a line that the victim never sent.
	forge := func(header string) func(*client) error {
		return func(c *client) error {
			const events = "TEXT 7\r\nPING x\n\r\n"
			victim := 1025 + c.rand.IntN(*clients/2)
			return c.provoke(fmt.Sprintf("POST /ws/%d HTTP/1.1\r\nHost: a\r\n%s\r\nContent-Length: %d\r\n\r\n%s", victim, header, len(events), events))
		}
	}
	say := func(text string) func(*client) error { return func(c *client) error { return c.provoke(text) } }
	const smuggled = "POST /a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nA: b\n\n" +
		"GET /a HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
	for _, port := range []uint16{proxyPort, proxyTLSPort} {
		for _, h := range []habit{
			{kind: "forging-events", talk: forge("Content-Type: application/websocket-events")},
			{kind: "forging-an-upgrade", talk: forge("Content-Type: application/websocket-events\r\nConnection: Upgrade\r\nUpgrade: h2c")},
			{kind: "forging-metadata", pace: sec, talk: r.backend.socketClient, header: http.Header{"Meta-State": {"1 1"}, "Grip-Sig": {"a"}}},
			{kind: "byte-behind-a-stream", talk: r.backend.streamClient, behind: "G"},
			{kind: "not-http2", talk: say("PRI / HTTP/1.1\r\nHost: a\r\n\r\n")},
			{kind: "smuggling", talk: say(smuggled)},
			{kind: "unfinished-head", talk: say("GET /a HTTP/1.1\r\nHost: a\r\nA: ")},
			{kind: "keeping-alive", talk: (*client).keepAlive},
		} {
			h.port, h.nearby = port, true
			r.join(12, h)
		}
	}
	time.Sleep(2 * sec)
	r.mustPowerOff("Q1", "gw1", "hostile clients of the proxy")
	r.fault("restart-workers gw2")
	r.mustPowerOff("Q1", "gw3", "hostile clients of the proxy")
	time.Sleep(35 * sec) // the proxy's time for a request's head, which must not run for an idle connection
}

func (c *client) toProxy() net.Conn {
	if c.port == proxyTLSPort {
		return tls.Client(c.socket, c.tls)
	}
	return c.socket
}

// provoke sends something that the proxy may answer as it likes, and then keeps its socket open.
func (c *client) provoke(text string) error {
	conn := c.toProxy()
	if _, err := io.WriteString(conn, text); err != nil {
		return err
	}
	go func() { _, _ = io.Copy(io.Discard, conn) }() // until the socket is closed
	<-c.stay.Done()
	return nil
}

// keepAlive makes one request at the start, and one at the end.
func (c *client) keepAlive() error {
	conn := c.toProxy()
	responses := bufio.NewReader(conn)
	for range 2 {
		if _, err := io.WriteString(conn, "GET /nothing HTTP/1.1\r\nHost: a\r\n\r\n"); err != nil {
			return err
		}
		response, err := http.ReadResponse(responses, nil)
		if err != nil {
			return err
		}
		if err := response.Body.Close(); err != nil || response.StatusCode != http.StatusNotFound {
			return fmt.Errorf("got %s, and then %w", response.Status, err)
		}
		<-c.stay.Done()
	}
	return nil
}

// A trailingConn sends something behind each write.
type trailingConn struct {
	net.Conn
	behind string
}

func (t trailingConn) Write(b []byte) (int, error) {
	_, err := t.Conn.Write(append(b[:len(b):len(b)], t.behind...))
	return len(b), err
}
