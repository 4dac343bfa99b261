package hold_test

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAnotherSitesPageGetsNoWebSocketWithItsVisitorsCredentials(t *testing.T) {
	t.Parallel()
	const cookie, credentials = "Cookie: a=b", "&Access-Control-Allow-Credentials=true"
	w := newWorld(t, hold.Config{Timeout: patience})
	for _, test := range []struct {
		host, origin, credentials, allowed string
		status                             int
	}{
		{"a.com", "https://b.com", cookie, "", 403},
		{"a.com", "https://b.com", "Authorization: Basic YTpi", "", 403},
		{"a.com", "https://a.com.b.com", cookie, "", 403},
		{"a.com", "null", cookie, "", 403},
		{"a.com", "https://b.com", cookie, "*" + credentials, 403},
		{"a.com", "https://b.com", cookie, "https://c.com" + credentials, 403},
		{"a.co.uk", "https://b.co.uk", cookie, "", 403},
		{"a.github.io", "https://b.github.io", cookie, "", 403},
		{"10.0.0.1", "http://11.0.0.1", cookie, "", 403},
		{"a.com", "https://b.com", cookie, "https://b.com", 403},
		{"a.com", "https://b.com", cookie, "https://b.com" + credentials, 101},
		{"a.com", "https://b.com", "Authorization: Bearer a", "", 101},
		{"a.com", "", cookie, "", 101},
		{"WS.a.com:7443", "https://app.a.com", cookie, "", 101},
		{"localhost:7080", "http://localhost:3000", cookie, "", 101},
		{"[::1]:7080", "http://[::1]", cookie, "", 101},
	} {
		conn := w.fleet.Dial(w.here)
		fmt.Fprintf(conn, "GET /?Access-Control-Allow-Origin=%s HTTP/1.1\r\nHost: %s\r\nOrigin: %s\r\n%s\r\n%s\r\n", test.allowed, test.host, test.origin, test.credentials, handshake)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // conn is closed
		if w.check(err); response.StatusCode != test.status {
			t.Errorf("%v: got %s", test, response.Status)
		}
		w.check(conn.Close())
		w.expectHeard("OPEN  ")
		if end := <-w.heard; end[:10] != "DISCONNECT" {
			t.Fatalf("%v: the backend heard %q", test, end)
		}
	}
}
