package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"
)

// uncounted takes from each byte the offset that a guest has added to it.
type uncounted struct {
	io.ReadWriter
	offset int
}

func (u *uncounted) Read(b []byte) (int, error) {
	n, err := u.ReadWriter.Read(b)
	for i := range n {
		b[i] -= byte(u.offset % 251)
		u.offset++
	}
	return n, err
}

func (c *client) causePanic() error {
	_ = c.socket.SetReadDeadline(time.Now().Add(patience))
	_, _ = c.socket.Write([]byte("panic")) // the read sees any failure
	if n, err := c.socket.Read(make([]byte, 1)); n > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		return errors.New("a panic did not end its connection")
	}
	return nil
}

// pipeline sends several requests at once, each with a body of its own, which must come back in order.
func (c *client) pipeline() error {
	responses := bufio.NewReader(c.socket)
	for n := 0; sleep(c.stay, upTo(c.rand, sec/2)); {
		var bodies []string
		var requests []byte
		for range 1 + c.rand.IntN(5) {
			n++
			body := fmt.Sprint(c.log.local.Port(), "-", n)
			bodies, requests = append(bodies, body), fmt.Appendf(requests, "POST /once HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		}
		if err := c.write(c.socket, requests); err != nil {
			return err
		}
		for _, want := range bodies {
			response, err := http.ReadResponse(responses, nil) //nolint:bodyclose // expectBody does
			if err = expectBody(response, err, want); err != nil {
				return err
			}
		}
	}
	return nil
}

func expectBody(response *http.Response, err error, want string) error {
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); string(got) != want {
		return fmt.Errorf("got %s, %q and %w for %q", response.Status, got, err, want)
	}
	return nil
}

// events wants one response, with every event in it once.
func (c *client) events() error {
	if _, err := io.WriteString(c.socket, "GET /events HTTP/1.1\r\nHost: a\r\nAccept: text/event-stream\r\n\r\n"); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(c.socket), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	defer c.socket.Close() // first, or that would read on to the end
	for n := 1; c.stay.Err() == nil; n++ {
		want := fmt.Sprintf("id: %d\ndata: %d\n\n", n, n)
		got := make([]byte, len(want))
		if _, err := io.ReadFull(response.Body, got); string(got) != want {
			return fmt.Errorf("got %q and %w for %q", got, err, want)
		}
	}
	return nil
}

func (c *client) hijacked() error {
	_, _ = io.WriteString(c.socket, "GET /hijack HTTP/1.1\r\nHost: a\r\n\r\n") // the read sees any failure
	if _, err := c.socket.Read(make([]byte, 1)); err != nil {
		return err
	}
	return c.echo()
}

// http2 makes requests on its one socket. Once that is closed, so is any that the transport dials again.
func (c *client) http2() error {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) { return c.socket, nil }}
	transport.Protocols.SetUnencryptedHTTP2(true)
	for sleep(c.stay, c.pace) {
		response, err := (&http.Client{Transport: transport}).Post("http://a/once", "", strings.NewReader("2")) //nolint:bodyclose // expectBody does
		if err = expectBody(response, err, "2"); err != nil {
			return err
		}
	}
	return nil
}
