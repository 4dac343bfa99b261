package hold_test

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// rawBackend takes the backend's place. It gives every request this response, and reports its bytes.
func (w *world) rawBackend(response string) <-chan string {
	w.get("/") //nolint:bodyclose // so that its server has the listener to close
	w.backend.Close()
	ln, err := w.listenAsBackend()
	w.check(err)
	w.Cleanup(func() { ln.Close() })
	requests := make(chan string, 100)
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			var raw strings.Builder
			if r, err := http.ReadRequest(bufio.NewReader(io.TeeReader(conn, &raw))); err == nil {
				_, _ = io.Copy(io.Discard, r.Body)
			}
			requests <- raw.String()
			_, _ = io.WriteString(conn, response)
			conn.Close()
		}
	}()
	return requests
}

// exchange returns all that comes back, up to the connection's end or a "!".
func (w *world) exchange(request string) string {
	conn := w.fleet.Dial(w.here)
	w.check(conn.SetDeadline(time.Now().Add(patience)))
	_, _ = io.WriteString(conn, request)
	response, _ := bufio.NewReader(conn).ReadString('!')
	return response
}

// normalized puts a head's names in lower case and in order, and leaves out those that are the proxy's own to set.
func normalized(message string, own ...string) string {
	head, body, _ := strings.Cut(message, "\r\n\r\n")
	lines := strings.Split(head, "\r\n")
	var fields [][2]string
	for _, line := range lines[1:] {
		if name, value, _ := strings.Cut(line, ":"); name != "Connection" && !slices.Contains(own, name) {
			fields = append(fields, [2]string{strings.ToLower(name), value})
		}
	}
	slices.SortStableFunc(fields, func(a, b [2]string) int { return strings.Compare(a[0], b[0]) })
	return fmt.Sprintf("%s %q %q", lines[0], fields, body)
}

const (
	handshake = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
	refusal   = "HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: 1\r\n\r\n!"
)

var added = []string{"Grip-Sig", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"}

func TestTheBackendGetsATargetAsItCame(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	requests := w.rawBackend(refusal)
	for target, want := range map[string]string{
		"/a?b=1;c&d=50%&z=1&a=%zz+%2f": "", "/a?": "", "/a%2fb%2F|{}^`\"é": "", "/a/.././/b/%2e%2e/": "", "//a//b%2F?c;d": "", "/a#b?c#d": "", "/a?b=http://c/d": "",
		"//a%2Fb|?|": "//a%2Fb%7C?|", "http://x/a%2F|?b;c": "/a%2F|?b;c", "http://x?a/b": "/?a/b",
	} {
		for method, more := range map[string]string{"GET": "", "POST": handshake} {
			w.exchange("GET " + target + " HTTP/1.1\r\nHost: x\r\n" + more + "\r\n")
			if got, _, _ := strings.Cut(<-requests, " HTTP/"); got != method+" "+cmp.Or(want, target) {
				t.Errorf("%s came as %s", target, got)
			}
		}
	}
}

func TestTheBackendGetsARequestAsItCame(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	requests := w.rawBackend(refusal)
	const fields = "Cookie: b=1;a=\"é\"\r\nEmpty: \r\nCookie: a=2\r\nProxy-Authorization: a\r\nAccept-Encoding: gzip, br\r\nUser-Agent: b\r\nUser-Agent: a\r\n"
	for _, request := range []string{
		"GET / HTTP/1.1\r\nHost: x\r\n\r\n",
		"OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n",
		"odd / HTTP/1.1\r\nHost: X.:80\r\n" + fields + "Content-Encoding: gzip\r\nContent-Length: 1\r\n\r\na",
		"POST / HTTP/1.1\r\nHost: x\r\nTrailer: Digest\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nDigest: b\r\nLate: c\r\n\r\n",
		"POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nLate: c\r\n\r\n",
	} {
		if response := w.exchange(strings.Replace(request, "\r\n", "\r\nConnection: close\r\n", 1)); !strings.HasSuffix(response, "!") {
			t.Errorf("%q got %q", request, response)
		} else if got, want := normalized(<-requests, added...), normalized(request); got != want {
			t.Errorf("\n got %s\nwant %s", got, want)
		}
	}
	own := append([]string{"Accept", "Content-Type", "Content-Length", "Connection-Id", "Expect", "Sec-Websocket-Extensions"}, added...)
	for _, fields := range []string{"", fields} {
		w.exchange("GET / HTTP/1.1\r\nHost: x\r\n" + handshake + "Connection: Hop\r\nHop: a\r\n" + fields + "\r\n")
		w.equal(normalized(<-requests, own...), normalized("POST / HTTP/1.1\r\nHost: x\r\n"+fields+"\r\nOPEN\r\n"))
	}
}

func TestAClientCannotForgeItsAddress(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	requests := w.rawBackend(refusal)
	const forged = "Forwarded: forged\r\nX-Forwarded-For: forged\r\nX_Forwarded_For: forged\r\nX-Forwarded-Host: forged\r\n" +
		"X-Forwarded-Proto: forged\r\nX_Forwarded_Proto: forged\r\nGrip-Sig: forged\r\n"
	for _, rest := range []string{"\r\n", handshake + "\r\n", "Transfer-Encoding: chunked\r\n\r\n0\r\n" + forged + "\r\n"} {
		w.exchange("GET / HTTP/1.1\r\nHost: x\r\n" + forged + rest)
		if got := <-requests; strings.Contains(got, "forged") || !strings.Contains(got, "X-Forwarded-For: 127.") {
			t.Errorf("the backend got %q", got)
		}
	}
}

func TestAClientGetsAResponseAsItCame(t *testing.T) {
	t.Parallel()
	const (
		get   = "GET / HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n"
		page  = "Set-Cookie: b=1\r\nSet-Cookie: a=2\r\nProxy-Authenticate: a\r\nLocation: ../a\r\nContent-Length: 7\r\n\r\n<html>!"
		hints = "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n"
	)
	for name, test := range map[string]struct{ request, response, want string }{
		"no type or date": {request: get, response: "HTTP/1.1 302 Found\r\n" + page},
		"a refused OPEN":  {request: "GET / HTTP/1.1\r\nHost: x\r\n" + handshake + "\r\n", response: "HTTP/1.1 302 Found\r\n" + page},
		"compressed":      {request: get, response: "HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nDate: a\r\nContent-Length: 1\r\n\r\n!"},
		"not modified":    {request: get, response: "HTTP/1.1 304 Not Modified\r\nContent-Type: a/b\r\nContent-Length: 7\r\n\r\n"},
		"HEAD":            {request: "HEAD" + get[3:], response: "HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\n"},
		"trailers":        {request: get, response: "HTTP/1.1 200 OK\r\nTrailer: A\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nA: b\r\nB: !\r\n\r\n", want: "HTTP/1.1 200 OK\r\nTrailer: A\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nA: b\r\nB: !"},
		"1xx":             {get, hints + "Grip-Channel: a\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n", hints + "\r\nHTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n"},
		"1xx to HTTP/1.0": {"GET / HTTP/1.0\r\n\r\n", hints + "\r\nHTTP/1.1 200 OK\r\n" + page, "HTTP/1.0 200 OK\r\n" + page},
		"a stream":        {get, "HTTP/1.1 200 Fine\r\nGrip-Hold: stream\r\nContent-Length: 1\r\n\r\n!", "HTTP/1.1 200 Fine\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n!"},
		"a stream's 204":  {get, "HTTP/1.1 204 No Content\r\nGrip-Hold: stream\r\n\r\n", "HTTP/1.1 204 No Content\r\n\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{})
			w.rawBackend(test.response)
			w.equal(normalized(w.exchange(test.request)), normalized(cmp.Or(test.want, test.response)))
		})
	}
}
