package main

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// evict has gw1's drain, at two a second, reset four more clients with a gap between them.
func (s *sample) evict(gap time.Duration) *eviction {
	e := eviction{span{"gw1", 2 * sec, 4 * sec}, 2, sockets{}, 4}
	for i := range e.counted {
		at := e.from + instant(i)*gap
		c := &conn{port: guestPort, local: netip.AddrPortFrom(s.echo.local.Addr(), uint16(10+i)), ended: at, err: syscall.ECONNRESET}
		s.conns, e.stuck[c.local] = append(s.conns, c), elsewhere
		s.segments[c.local] = []segment{{gateway: "gw1"}, {at: at, gateway: "gw1", rst: true}}
	}
	s.evicting = []eviction{e}
	return &s.evicting[0]
}

// crash cuts gw2's power at 10 s, with a grace period of 5 s. The client sends meanwhile.
func (s *sample) crash(toldAt instant) {
	loss := span{"gw2", 10 * sec, 10 * sec}
	s.reset(loss)
	s.echo.sent.add(11*sec, []byte("d"))
	s.echo.ended, s.notices, s.darkened = toldAt, []notice{{loss, 5 * sec, 10 * sec}}, map[span]instant{loss: loss.from}
}

func (s *sample) crashAPair(backendToldAt instant) {
	s.behindTheEdge()
	s.crash(19 * sec)
	s.legs[0].fin, s.legs[0].ended = false, backendToldAt
}

func TestJudgesOfShortNoticeAndOfNone(t *testing.T) {
	for _, tc := range []struct {
		name, want string
		spoil      func(*sample)
	}{
		{"an eviction", "", func(s *sample) { s.evict(sec / 2) }},
		{"one that is too fast", "N4", func(s *sample) { s.evict(sec / 4) }},
		{"one that is miscounted", "N4", func(s *sample) { s.evict(sec/2).counted-- }},
		{"one of connections that could move", "N4 P4", func(s *sample) { clear(s.evict(sec / 2).stuck) }},
		{"a move out of a drain of two", "", func(s *sample) { s.together = [][]span{{s.moves[0], {"gw3", sec, 4 * sec}}} }},
		{"a move within it", "N5", func(s *sample) { s.together = [][]span{{{"gw1", sec, 4 * sec}, {"gw2", sec, 4 * sec}}} }},
		{"a client that is told of a crash in time", "", func(s *sample) { s.crash(20 * sec) }},
		{"one that is told late", "N6", func(s *sample) { s.crash(20*sec + 1) }},
		{"a backend that is told in time", "", func(s *sample) { s.crashAPair(20 * sec) }},
		{"one that is told late", "E4", func(s *sample) { s.crashAPair(20*sec + 1) }},
	} {
		s, v := newSample(), new(verdict)
		tc.spoil(s)
		v.judge(&s.record)
		if got := strings.Join(slices.Sorted(maps.Keys(v.violations)), " "); got != tc.want {
			t.Errorf("%s violated %q, want %q", tc.name, got, tc.want)
		}
	}
}
