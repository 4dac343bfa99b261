package hold_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAClientCannotGetRoundTheFilter(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if _, _ = io.Copy(io.Discard, r.Body); r.URL.Path == "/switch" {
			conn, _, _ := http.NewResponseController(out).Hijack()
			_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: h2c\r\n\r\n")
			return conn.Close() == nil
		}
		fmt.Fprint(out, r.Header, r.Trailer)
		return true
	})
	const host = " HTTP/1.1\r\nHost: x\r\n"
	for request, status := range map[string]int{
		"POST /" + host + "Accept: text/html, " + strings.ToUpper(grip.EventsType) + "\r\n\r\n": http.StatusBadRequest,
		"CONNECT x:80" + host + "\r\n":                                                                                       http.StatusBadRequest,
		"GET /" + host + "Connection: Upgrade\r\nUpgrade: forged\r\n\r\n":                                                    http.StatusOK,
		"GET /switch" + host + "Connection: Upgrade\r\nUpgrade: h2c\r\n\r\n":                                                 http.StatusBadGateway,
		"GET /" + host + "Meta.User: forged\r\n\r\n":                                                                         http.StatusOK,
		"POST /" + host + "Trailer: Meta-User\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nMeta-User: forged\r\n\r\n": http.StatusOK,
	} {
		conn := w.fleet.Dial(w.here)
		_, _ = io.WriteString(conn, request)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // the fleet closes conn
		w.check(err)
		if seen, _ := io.ReadAll(response.Body); response.StatusCode != status || strings.Contains(string(seen), "forged") || strings.Contains(string(seen), "Meta") {
			t.Errorf("%q got %s: %s", request, response.Status, seen)
		}
	}
}

func TestAReflectedSignatureCannotPublish(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		fmt.Fprint(out, r.Header.Get("Grip-Sig"))
		return true
	})
	token, _ := io.ReadAll(w.get("/").Body) //nolint:bodyclose // ends with ctx
	w.equal(w.post(string(token), `{"items":[]}`), http.StatusUnauthorized)
	w.equal(w.post(secret.Sign("relay-proxy"), `{"items":[]}`), http.StatusOK)
}
