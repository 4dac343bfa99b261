package relayhttp_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relayhttp"
)

func newUnencryptedSite(t *testing.T) (*site, *http.Protocols) {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Protocols: protocols, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		body, _ := io.ReadAll(r.Body)
		_, _ = w.Write(body)
	})}
	return newSiteWith(t, false, relay.ListenConfig{}, nil, server, relayhttp.WithGoAway()), protocols
}

func TestUnencryptedHTTP2FinishesItsRequestsAndLeaves(t *testing.T) {
	s, protocols := newUnencryptedSite(t)
	transport := &http.Transport{Protocols: protocols, DialContext: func(context.Context, string, string) (net.Conn, error) {
		return s.Dial(s.workers[0]), nil
	}}
	defer transport.CloseIdleConnections()
	body, upload := io.Pipe()
	response, err := (&http.Client{Transport: transport}).Post("http://scores.test/", "text/plain", body)
	must(t, err)
	defer response.Body.Close()
	half := strings.Repeat("0123456789", 200_000)
	_, err = io.WriteString(upload, half)
	must(t, err)
	s.AnnounceDrain(s.workers[0])
	_, err = io.WriteString(upload, half)
	must(t, errors.Join(err, upload.Close()))
	if got, err := io.ReadAll(response.Body); string(got) != half+half || err != nil {
		t.Fatalf("got %d bytes, %v", len(got), err)
	}
	for began := time.Now(); s.Count(s.workers[0]) > 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the connection never ended")
		}
	}
}

func TestADrainAtAnyByteOfUnencryptedHTTP2EndsItCleanly(t *testing.T) {
	const (
		head = "PRI * HTTP/2.0\r\n\r\n"
		rest = "SM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00" + // SETTINGS
			"\x00\x00\x02\x01\x01\x00\x00\x00\x01\x82\x86" + // HEADERS, which ends the stream
			"\x00\x00\x01\x09\x04\x00\x00\x00\x01\x84" // CONTINUATION
		goAway = 7
	)
	for cut := range len(rest) + 1 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			s, _ := newUnencryptedSite(t)
			c := s.dial()
			c.send(head + rest[:cut])
			time.Sleep(20 * time.Millisecond) // if that is too short for the server, the drain is announced again
			s.AnnounceDrain(s.workers[0])
			time.Sleep(20 * time.Millisecond)
			c.send(rest[cut:])
			frames := make(chan string, 1)
			go func() {
				defer close(frames)
				for header := make([]byte, 9); ; {
					if _, err := io.ReadFull(c.r, header); err != nil {
						return
					}
					payload := make([]byte, int(header[1])<<8|int(header[2]))
					if _, err := io.ReadFull(c.r, payload); err == nil && header[3] == goAway {
						frames <- string(payload[4:])
						return
					}
				}
			}()
			for {
				select {
				case code := <-frames:
					if code != "\x00\x00\x00\x00" {
						t.Errorf("after %d bytes, there was no GOAWAY, or its error is %q", cut, code)
					}
					return
				case <-time.After(100 * time.Millisecond):
					s.AnnounceDrain(s.workers[0])
				}
			}
		})
	}
}
