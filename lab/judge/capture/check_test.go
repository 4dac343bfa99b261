package capture

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"
)

var flow = Flow{netip.MustParseAddrPort("192.0.2.1:7001"), netip.MustParseAddrPort("198.51.100.1:40000")}

// sent is a segment whose numbers are about to wrap around.
func sent(gateway uint16, flags uint8, seq, length, ack, timestamp uint32) Segment {
	const base = math.MaxUint32 - 150
	return Segment{Gateway: gateway, Flags: flags | ACK, Seq: base + seq, Length: length, Ack: base + ack, Timestamp: base + timestamp}
}

func unstamped(s Segment) Segment { s.Timestamp = 0; return s }

func TestEachRuleCanBeBroken(t *testing.T) {
	source := []Segment{sent(0, SYN, 0, 0, 1, 100), sent(0, 0, 1, 99, 100, 110), sent(0, 0, 100, 100, 200, 200)}
	for name, c := range map[string]struct {
		then  []Segment
		left  bool
		full  bool // the queue
		moved int
		want  []Rule
	}{
		"no move":                     {},
		"a clean move":                {then: []Segment{sent(1, 0, 200, 50, 200, 200)}, moved: 1},
		"a probe and a resend":        {then: []Segment{sent(1, 0, 99, 0, 200, 201), sent(1, 0, 100, 100, 210, 202)}, moved: 1},
		"a move, then a goodbye":      {then: []Segment{sent(1, FIN, 200, 0, 201, 201)}, left: true, moved: 1},
		"the tuple is used again":     {then: []Segment{sent(0, FIN, 200, 0, 201, 201), sent(1, SYN, 7000, 0, 50, 1)}, left: true},
		"a stray after the close":     {then: []Segment{sent(0, FIN, 200, 0, 201, 201), sent(0, RST, 201, 0, 0, 0)}, left: true},
		"the source speaks again":     {then: []Segment{sent(1, 0, 200, 0, 200, 201), sent(0, 0, 200, 0, 200, 202)}, moved: 1, want: []Rule{Interleaved}},
		"one SYN answered twice":      {then: []Segment{sent(1, SYN, 150, 0, 1, 201), sent(1, 0, 200, 0, 200, 202)}, moved: 1, want: []Rule{AckBehind, TwoHandshakes}},
		"bytes skipped":               {then: []Segment{sent(1, 0, 201, 50, 200, 201)}, moved: 1, want: []Rule{SeqSkipped}},
		"skipped, and sent later":     {then: []Segment{sent(1, 0, 300, 0, 200, 201), sent(1, 0, 200, 100, 200, 202)}, moved: 1, want: []Rule{SeqSkipped}},
		"lost in a queue, and resent": {then: []Segment{sent(1, 0, 300, 0, 200, 201), sent(1, 0, 250, 50, 200, 202), sent(1, 0, 190, 60, 200, 203)}, full: true, moved: 1},
		"a byte is never resent":      {then: []Segment{sent(1, 0, 300, 0, 200, 201), sent(1, 0, 251, 49, 200, 202), sent(1, 0, 200, 50, 200, 203)}, full: true, moved: 1, want: []Rule{SeqSkipped}},
		"more than a queue can hide":  {then: []Segment{sent(1, 0, 201+maxBatch, 0, 200, 201), sent(1, 0, 200, 1+maxBatch, 200, 202)}, full: true, moved: 1, want: []Rule{SeqSkipped}},
		"an old snapshot's bytes":     {then: []Segment{sent(1, 0, 100, 50, 200, 201)}, moved: 1, want: []Rule{SeqBehind}},
		"acknowledged, then lost":     {then: []Segment{sent(1, 0, 200, 0, 100, 201)}, moved: 1, want: []Rule{AckBehind}},
		"the clock steps back":        {then: []Segment{sent(1, 0, 200, 0, 200, 149)}, moved: 1, want: []Rule{ClockBehind}},
		"a challenge":                 {then: []Segment{sent(1, 0, 200, 0, 200, 201), sent(1, 0, 90, 1, 200, 201)}, moved: 1},
		"new data with no timestamp":  {then: []Segment{sent(1, 0, 200, 0, 200, 201), unstamped(sent(1, 0, 200, 1, 200, 0))}, moved: 1, want: []Rule{ClockBehind}},
		"the source's challenge":      {then: []Segment{sent(1, 0, 200, 0, 200, 201), sent(0, 0, 90, 1, 200, 202)}, moved: 1, want: []Rule{SeqBehind, Interleaved}},
		"a reset":                     {then: []Segment{sent(0, RST, 200, 0, 0, 0)}, want: []Rule{SentReset}},
		"a stranger's reset":          {then: []Segment{sent(0, FIN, 200, 0, 201, 201), sent(1, RST, 201, 0, 0, 0)}, left: true, want: []Rule{SentReset}},
		"a reset after a moved FIN":   {then: []Segment{sent(1, FIN, 200, 0, 201, 201), sent(1, RST, 201, 0, 0, 0)}, left: true, moved: 1, want: []Rule{SentReset}},
		"undead after a FIN":          {then: []Segment{sent(0, FIN, 200, 0, 201, 201), sent(1, RST, 201, 0, 0, 0), sent(0, FIN, 200, 0, 201, 202)}, left: true, want: []Rule{SentReset, Undead}},
		"a FIN that nobody wanted":    {then: []Segment{sent(0, FIN, 200, 0, 200, 201)}, want: []Rule{EarlyFIN}},
	} {
		t.Run(name, func(t *testing.T) {
			segments := slices.Concat(source, c.then)
			for i := range segments {
				segments[i].Time = time.Duration(i)
			}
			slices.Reverse(segments) // taps deliver in no order
			trace := Trace{Gateways: []string{"gw1", "gw2"}, Flows: map[Flow][]Segment{flow: segments}}
			summary := Check(trace, Expectations{MaxMoves: 1, FullQueue: c.full, Left: map[netip.AddrPort]bool{flow.Client: c.left}})
			var broken []Rule
			for _, b := range summary.Breaches {
				broken = append(broken, b.Rule)
			}
			if !slices.Equal(broken, c.want) || summary.Moved != c.moved {
				t.Errorf("%d moved, and broke %q; want %d and %q", summary.Moved, broken, c.moved, c.want)
			}
		})
	}
}

func TestWhatAClosedSocketLeftInAQueueMustNotFollowItsMove(t *testing.T) {
	segments := []Segment{sent(0, SYN, 0, 0, 1, 100), sent(0, FIN, 1, 99, 100, 200), sent(1, 0, 101, 0, 101, 201), sent(0, 0, 1, 99, 100, 150)}
	for i := range segments {
		segments[i].Time = time.Duration(i)
	}
	summary := Check(Trace{Gateways: []string{"gw1", "gw2"}, Flows: map[Flow][]Segment{flow: segments}}, Expectations{
		MaxMoves: 9, Left: map[netip.AddrPort]bool{flow.Client: true}, Passed: func(Flow, time.Duration, time.Duration) bool { return true },
	})
	if len(summary.Breaches) == 0 {
		t.Error("it was excused")
	}
}
