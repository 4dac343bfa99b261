package main

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

var egress = netip.MustParseAddrPort("198.18.9.1:2000")

func (s *sample) behindTheEdge() {
	s.echo.port, s.legs = edgePort, []leg{{s.echo.local, []byte("abc"), true, egress, sec, s.echo.ended}}
	s.segments[egress] = []segment{{at: sec, gateway: "gw1", timestamp: 10, syn: true}, {at: 3 * sec, gateway: "gw2", timestamp: 20}}
}

func TestJudgesBehindTheEdge(t *testing.T) {
	for _, tc := range []struct {
		name, want string
		spoil      func(*sample)
	}{
		{"nothing wrong", "", func(*sample) {}},
		{"no leg", "E1", func(s *sample) { s.legs = nil }},
		{"a second leg", "E1", func(s *sample) { s.legs = append(s.legs, s.legs[0]) }},
		{"a malformed header", "E1", func(s *sample) { s.legs = append(s.legs, leg{}) }},
		{"a wrong byte at the backend", "E2", func(s *sample) { s.legs[0].got[1]++ }},
		{"an early FIN there", "E2", func(s *sample) { s.legs[0].got = []byte("ab") }},
		{"no FIN there", "E2", func(s *sample) { s.legs[0].fin = false }},
		{"a second sender to the backend", "E3", func(s *sample) {
			s.segments[egress] = append(s.segments[egress], segment{at: 3*sec + 1, gateway: "gw1", timestamp: 20})
		}},
		{"a timestamp that falls there", "E3", func(s *sample) { s.segments[egress][1].timestamp = 9 }},
		{"an earlier leg from the same port", "", func(s *sample) {
			s.segments[egress] = slices.Insert(s.segments[egress], 0, segment{gateway: "gw4", timestamp: 99})
		}},
		{"a wrong byte at the client", "P1", func(s *sample) { s.echo.got.bytes[1]++ }},
	} {
		s, v := newSample(), new(verdict)
		s.behindTheEdge()
		tc.spoil(s)
		v.judge(&s.record)
		if got := strings.Join(slices.Sorted(maps.Keys(v.violations)), " "); got != tc.want {
			t.Errorf("%s violated %q, want %q", tc.name, got, tc.want)
		}
	}
}
