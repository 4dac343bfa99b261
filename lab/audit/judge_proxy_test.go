package main

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/coder/websocket"
)

func TestJudgesBehindTheProxy(t *testing.T) {
	closed, refused := websocket.CloseError{Code: websocket.StatusInternalError}, errors.New("got 502")
	stream := func(s *sample, heard *caller, body string) {
		c := &conn{port: proxyPort, local: s.echo.local, ended: 60 * sec, flushed: 50 * sec}
		c.sent.add(0, []byte("SUB a\n"))
		c.got.add(sec, []byte("SUBBED a\n"+body+flushed))
		s.calm, s.conns[0], s.callers[c.local.Port()] = nil, c, &caller{opens: heard.opens}
	}
	for _, tc := range []struct {
		name, want string
		spoil      func(*sample, *caller)
	}{
		{"nothing wrong", "", func(*sample, *caller) {}},
		{"a second OPEN", "X1", func(_ *sample, c *caller) { c.opens++ }},
		{"a line that the backend got twice", "X1", func(_ *sample, c *caller) { c.lines = append(c.lines, "PING bye\n"...) }},
		{"a doubt about a client that stayed", "X1", func(_ *sample, c *caller) { c.doubts = []doubt{{0, 1}} }},
		{"a DISCONNECT for a client that stayed", "X1", func(_ *sample, c *caller) { c.left = 3 * sec }},
		{"a last line that the backend never got", "X6", func(s *sample, c *caller) { s.subscriber.leaves, c.lines = true, c.lines[:8] }},
		{"a call to the auth service", "T5", func(s *sample, _ *caller) { s.logins++ }},
		{"a whole stream", "", func(s *sample, c *caller) { stream(s, c, "MSG a 1 x\nMSG a 2 y\n") }},
		{"a stream without its last message", "T3", func(s *sample, c *caller) { stream(s, c, "MSG a 1 x\n") }},
		{"a stream out of order", "T3", func(s *sample, c *caller) { stream(s, c, "MSG a 2 y\nMSG a 1 x\n") }},
		{"a stream that repeats", "T3", func(s *sample, c *caller) { stream(s, c, "MSG a 1 x\nMSG a 2 y\nMSG a 2 y\n") }},
		{"an earlier message after UNSUBBED", "T3", func(s *sample, _ *caller) {
			s.hear("MSG a 2 y\nUNSUBBED a\n", "UNSUBBED a\nMSG a 2 y\n")
			s.subscriber.got.marks[0].at = 35 * sec
		}},
		{"a later one", "T3", func(s *sample, _ *caller) { s.hear("MSG a 2 y\nUNSUBBED a\n", "UNSUBBED a\nMSG a 2 y\n") }},
		{"a message dropped at an unsubscribe", "T3", func(s *sample, _ *caller) { s.hear("MSG a 2 y\nUNSUBBED a\n", "UNSUBBED a\n") }},
		{"closed as the backend crashed with its request", "", func(s *sample, c *caller) {
			s.subscriber.err, s.crashes, c.requests = closed, []span{{"", 2 * sec, 3 * sec}}, []span{{"", sec, 3 * sec}}
		}},
		{"closed as the backend crashed without it", "P4", func(s *sample, c *caller) {
			s.subscriber.err, s.crashes, c.requests = closed, []span{{"", 2 * sec, 3 * sec}}, []span{{"", 0, sec}}
		}},
		{"closed by a graceful restart", "P4", func(s *sample, c *caller) {
			s.subscriber.err, s.stops, c.requests = closed, []span{{"", 2 * sec, 3 * sec}}, []span{{"", sec, 3 * sec}}
		}},
		{"refused by a stopped backend", "", func(s *sample, _ *caller) {
			s.subscriber.err, s.subscriber.got, s.stops = refused, transcript{}, []span{{"", 0, sec}}
		}},
		{"refused while only another gateway was cut from it", "P4", func(s *sample, _ *caller) {
			s.subscriber.err, s.subscriber.got, s.stops = refused, transcript{}, []span{{"gw4", 0, sec}}
		}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s, heard := newSample(), &caller{opens: 1, lines: []byte(requests)}
			s.subscriber.port, s.subscriber.flushed, s.logins = proxyPort, 55*sec, 0
			s.callers = map[uint16]*caller{s.subscriber.local.Port(): heard}
			tc.spoil(s, heard)
			var v verdict
			v.judge(&s.record)
			if got := strings.Join(slices.Sorted(maps.Keys(v.violations)), " "); got != tc.want {
				t.Errorf("violated %q, want %q\n%s", got, tc.want, v.list(3, 300))
			}
		})
	}
}

func TestABackendMayLackOnlyWhatWasDeclaredInDoubt(t *testing.T) {
	const sent = "a\nb\nc\nd\n"
	for _, tc := range []struct {
		lines  string
		doubts []doubt
		want   bool
	}{
		{"a\nd\n", nil, false},
		{"a\nd\n", []doubt{{2, 2}}, true},
		{"a\nd\n", []doubt{{2, 1}}, false},
		{"a\nd\n", []doubt{{0, 2}}, false},
		{"a\nb\nc\n", []doubt{{4, 1}}, true},
		{"a\nb\nb\n", []doubt{{4, 1}}, false},
	} {
		if c := (caller{lines: []byte(tc.lines)}); c.follows([]byte(sent), 0, tc.doubts) != tc.want {
			t.Errorf("%+v", tc)
		}
	}
}
