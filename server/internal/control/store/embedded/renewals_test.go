package embedded

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/server/v3/lease/leasehttp"
)

func TestRenewalsShareAConnectionToTheLeader(t *testing.T) {
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if string(body) == "expired" {
			w.WriteHeader(http.StatusNotFound)
		}
		_, _ = io.WriteString(w, r.URL.Path+" "+string(body))
	}))
	defer leader.Close()
	var dials atomic.Int32
	var shunned atomic.Bool
	way := newWayOut(func(ctx context.Context) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", leader.Listener.Addr().String())
	}, shunned.Load)
	defer way.renewals.CloseIdleConnections()

	// connect is etcd's making one more connection.
	connect := func() func(path, body string) string {
		etcd, door := net.Pipe()
		t.Cleanup(func() { etcd.Close() })
		go func() { way.carry(t.Context(), door); door.Close() }()
		answers := bufio.NewReader(etcd)
		return func(path, body string) string {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://leader"+path, strings.NewReader(body))
			_ = request.Write(etcd) // the answer shows any trouble
			response, err := http.ReadResponse(answers, request)
			if err != nil {
				return "closed"
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			return response.Status + " " + string(text)
		}
	}
	expect := func(got, want string, dialled int32) {
		t.Helper()
		if got != want || dials.Load() != dialled {
			t.Fatalf("got %q after %d connections, want %q after %d", got, dials.Load(), want, dialled)
		}
	}
	for range 10 {
		expect(connect()(leasehttp.LeasePrefix, "7"), "200 OK /leases 7", 1)
	}
	post := connect()
	expect(post(leasehttp.LeasePrefix, "expired"), "404 Not Found /leases expired", 1)
	expect(post("/raft", "message"), "200 OK /raft message", 2)
	post = connect()
	expect(post(leasehttp.LeasePrefix, "7"), "200 OK /leases 7", 2)
	shunned.Store(true)
	expect(post(leasehttp.LeasePrefix, "7"), "closed", 2)
}
