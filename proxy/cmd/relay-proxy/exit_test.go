package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// What is still in the kernel at the exit is lost as soon as the client sends anything.
func TestTheLastProxyWaitsForAClientThatIsStillReading(t *testing.T) {
	stopUnderAReader(t, 1<<20, 0)
}

func TestTheLastProxyWaitsForAReaderThatPauses(t *testing.T) {
	stopUnderAReader(t, 1<<20, 14*time.Second)
}

func TestTheLastProxyWaitsHoweverLongItsClientReads(t *testing.T) {
	stopUnderAReader(t, 3<<20, 10*time.Second) // 38 s in all
}

func stopUnderAReader(t *testing.T, size int64, pause time.Duration) {
	const perSecond, buffer = 100 << 10, 32 << 10
	defer func(was time.Duration) { retireTimeout = was }(retireTimeout)
	retireTimeout = time.Millisecond
	t.Setenv("RELAY_AGENT", t.TempDir()+"/none")
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if events, _ := io.ReadAll(r.Body); strings.HasPrefix(string(events), "OPEN") {
			fmt.Fprintf(w, "OPEN\r\nTEXT %x\r\n%s\r\n", size, strings.Repeat("~", int(size)))
		}
	}))
	defer backend.Close()
	o, err := parseOptions([]string{"--backend", backend.URL, "--listen", "127.0.0.1:0", "--log-listen", logAddress().String(), "--data-dir", t.TempDir()})
	check(t, err)
	log, closeLog, err := openLog(t.Context(), o)
	check(t, err)
	defer closeLog()
	proxy, err := hold.New(t.Context(), log, o.Config)
	check(t, err)
	listeners, err := listen(o)
	check(t, err)
	stopped, stop := context.WithCancel(t.Context())
	defer stop()
	exited := make(chan error, 1)
	go func() { exited <- serve(stopped, proxy, listeners) }()

	client, err := net.Dial("tcp", listeners[0].Addr().String())
	check(t, err)
	defer client.Close()
	check(t, client.(*net.TCPConn).SetReadBuffer(buffer))
	check(t, client.SetDeadline(time.Now().Add(2*time.Minute)))
	fmt.Fprint(client, "GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	in := bufio.NewReader(client)
	_, err = in.ReadString('~') // the message has begun
	check(t, err)
	stop()
	time.Sleep(pause)
	for began, got := time.Now(), int64(0); got < size-8*buffer; time.Sleep(10 * time.Millisecond) {
		if len(exited) > 0 {
			t.Errorf("the proxy ended when the client had %d bytes of %d: %v", got, size, <-exited)
			return
		}
		n, err := io.CopyN(io.Discard, in, min(size-8*buffer, int64(time.Since(began).Seconds()*perSecond))-got)
		check(t, err)
		got += n
	}
	_, err = io.Copy(io.Discard, in)
	check(t, err)
	if <-exited == nil {
		t.Error("the proxy does not say that it has closed a client")
	}
}
