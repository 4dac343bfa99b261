package edge

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/edge/accesslog"
)

// logs has both edges write to one file. It returns what waits for them to have no pairs, and for that many lines.
func (w *world) logs() func(want int) []accesslog.Entry {
	path := filepath.Join(w.TempDir(), "log")
	for _, l := range []*listener{w.here, w.there} {
		l.edge.Log.Use(path)
		w.Cleanup(func() { l.edge.Log.Use(""); l.edge.finishLog() })
	}
	return func(want int) (entries []accesslog.Entry) {
		w.Helper()
		var text []byte
		await(w, "the lines", func() bool {
			w.here.edge.finishLog()
			w.there.edge.finishLog()
			text, _ = os.ReadFile(path)
			return bytes.Count(text, []byte("\n")) >= want
		})
		for line := range bytes.Lines(text) {
			entries = append(entries, accesslog.Entry{})
			check(w, json.Unmarshal(line, &entries[len(entries)-1]))
		}
		if len(entries) != want {
			w.Fatalf("want %d lines:\n%s", want, text)
		}
		return entries
	}
}

func TestAPairHasOneLineHoweverOftenItMoves(t *testing.T) {
	eachKind(t, func(t *testing.T, w *world) {
		lines := w.logs()
		client, backend := w.dial(), w.accept()
		for range 3 {
			carries(t, client, backend)
			carries(t, backend, client)
			w.move()
		}
		carries(t, client, backend)
		check(t, client.CloseWrite())
		expectEnd(t, backend, io.EOF)
		check(t, backend.CloseWrite())
		e := lines(1)[0]
		if e.FromClient != 4000 || e.FromBackend != 3000 || e.End != "closed" || e.Partial || e.Client != client.LocalAddr().String() ||
			e.Backend != w.backend.Addr().String() || (e.ServerName == "edge.test") != (w.route.TLS != nil) {
			t.Errorf("%+v", e)
		}
	})
}

func TestALineSaysWhyAConnectionEnded(t *testing.T) {
	w := newWorld(t, kind{client: tls.VersionTLS13})
	w.route.MaxConnections, w.route.IdleTimeout = 1, time.Hour
	lines := w.start().logs()
	client, backend := w.dial(), w.accept()
	carries(t, client, backend) // a reset that beat the end of the edge's dial would leave the client unserved
	backend.reset()
	lines(1)
	client, backend = w.dial(), w.accept()
	carries(t, client, backend)
	client.reset()
	lines(2)
	send(t, w.fleet.Dial(w.here), []byte("GET / HTTP/1.1\r\n\r\n"))
	lines(3)
	carries(t, w.dial(), w.accept())
	_ = tls.Client(w.fleet.Dial(w.here), w.cert.Client).Handshake()
	w.here.edge.pairs.all()[0].end(wasIdle)
	lines(5)
	check(t, w.backend.Close())
	w.dial()
	ends := map[string]int{}
	for _, e := range lines(6) {
		ends[e.End]++
	}
	for _, want := range []string{"backend-failed", "client-failed", "handshake-failed", "refused", "idle", "unserved"} {
		if ends[want] != 1 {
			t.Errorf("%v lacks %s", ends, want)
		}
	}
}

func TestAPassedNameTravelsAndAnUncountedPastIsAdmitted(t *testing.T) {
	eachNamedWorld(t, func(t *testing.T, w namedWorld) {
		early, _ := w.connect(t, w.own)
		lines := w.logs()
		late, _ := w.connect(t, w.own)
		w.move()
		early.reset()
		late.reset()
		for _, e := range lines(2) {
			if isLate := e.Client == late.LocalAddr().String(); e.Partial == isLate || (e.ServerName == "mqtt.test") != isLate || e.TLS != "" {
				t.Errorf("%+v", e)
			}
		}
	})
}

func TestALineSaysThatABackendFailedARequest(t *testing.T) {
	s := newSite(t, kind{})
	lines := s.logs()
	for i, fail := range []func(peer){peer.reset, func(backend peer) { s.say(backend, "HTTP/1.0 200 OK|Transfer-Encoding: chunked||2|ok|0||") }} {
		client := s.dial()
		s.say(client, get("/"))
		backend := s.accept()
		s.hear(backend, get("/"))
		fail(backend)
		s.expectStatus(client, http.StatusBadGateway)
		check(t, client.Close())
		if e := lines(i + 1)[i]; e.End != "backend-failed" {
			t.Errorf("%+v", e)
		}
	}
}
