package relayhttp_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relaytest"
)

func TestAnEarlyAnswerReachesAClientThatSendsFirst(t *testing.T) {
	f, closed := relaytest.New(t), make(chan struct{})
	ln := f.Listen()
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusRequestEntityTooLarge) }),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				close(closed)
			}
		},
	}
	go func() { _ = relayhttp.Serve(server, ln) }()
	defer server.Close()

	client, body := f.Dial(ln), make([]byte, 16<<20)
	defer client.Close()
	_, err := fmt.Fprintf(client, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", len(body))
	must(t, err)
	<-closed
	_, err = client.Write(body)
	must(t, err)
	answer, err := http.ReadResponse(bufio.NewReader(client), nil)
	must(t, err)
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusRequestEntityTooLarge {
		t.Error(answer.Status)
	}
}
