package capture

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"
)

// A Rule is something that holds of a connection with one sender at a time.
type Rule string

// The rules. Each is stated by its breach.
const (
	Interleaved   Rule = "senders took more turns than there were moves"
	TwoHandshakes Rule = "two gateways answered one SYN differently"
	SeqSkipped    Rule = "a new sender skipped sequence numbers"
	SeqBehind     Rule = "a new sender never caught up with the old one's sequence number"
	AckBehind     Rule = "a new sender acknowledged less than the old one had"
	ClockBehind   Rule = "a new sender's timestamp stepped back"
	Undead        Rule = "a gateway sent for a connection that another had reset"
	SentReset     Rule = "a gateway sent a reset"
	EarlyFIN      Rule = "a gateway sent a FIN to a client that had not left"
)

// Expectations are what the checker must be told about a run.
type Expectations struct {
	MaxMoves int                     // of any one connection
	Left     map[netip.AddrPort]bool // clients that closed their connection themselves
	// FullQueue says that the gateways' links drop what does not fit. The trace must then go on
	// until the clients have everything that was sent before the last move.
	FullQueue bool
	// PathMTU, if set, is that to which the clients' path was narrowed while they were connected.
	PathMTU int

	// For a run with faults.
	// Lost, if set, reports whether one life of a flow died with its host or worker, and when.
	Lost    func(Flow, []Segment) (since time.Duration, lost bool)
	Unheard Unheard // may be nil
	// Passed, if set, reports whether a gateway with a full queue had a flow between two times, though it may never have been seen to send.
	Passed func(f Flow, from, to time.Duration) bool
}

// Unheard reports whether the fleet may have been unable to hear a gateway at some time between two others.
type Unheard func(gateway string, from, to time.Duration) bool

// A Summary is the outcome of checking a trace.
type Summary struct {
	Segments    int      `json:"segments"`
	Dropped     int      `json:"dropped"`
	Connections int      `json:"connections"`
	Moved       int      `json:"moved"` // connections whose sender changed
	Moves       int      `json:"moves"` // changes of sender
	Breaches    []Breach `json:"breaches"`
}

// A Breach is a rule and the connections that broke it.
type Breach struct {
	Rule        Rule   `json:"rule"`
	Connections int    `json:"connections"`
	Example     string `json:"example"`
}

// Check applies the rules to every connection of a trace.
func Check(trace Trace, expect Expectations) Summary {
	summary := Summary{Dropped: trace.Dropped, Breaches: []Breach{}}
	unheard := func(gateway uint16, from, to time.Duration) bool {
		return expect.Unheard != nil && expect.Unheard(trace.Gateways[gateway], from, to)
	}
	for flow, segments := range trace.Flows {
		summary.Segments += len(segments)
		for _, life := range trace.Lives(flow, expect.Unheard) {
			c := connection{maxMoves: expect.MaxMoves, fullQueue: expect.FullQueue, mayClose: expect.Left[flow.Client], unheard: unheard, broken: map[Rule]Segment{}}
			if flow.Client.Addr().Is6() {
				c.pathMTU = uint32(expect.PathMTU)
			}
			c.passed = func(from, to time.Duration) bool { return expect.Passed != nil && expect.Passed(flow, from, to) }
			if expect.Lost != nil {
				c.lostSince, c.lost = expect.Lost(flow, life)
			}
			c.replay(life)
			summary.Moves += c.moves
			summary.Connections++
			summary.Moved += min(c.moves, 1)
			for rule, s := range c.broken {
				summary.add(rule, func() string { return trace.Story(flow, life, s) })
			}
		}
	}
	slices.SortFunc(summary.Breaches, func(a, b Breach) int { return cmp.Compare(a.Rule, b.Rule) })
	return summary
}

func (s *Summary) add(rule Rule, example func() string) {
	if i := slices.IndexFunc(s.Breaches, func(b Breach) bool { return b.Rule == rule }); i >= 0 {
		s.Breaches[i].Connections++
		return
	}
	s.Breaches = append(s.Breaches, Breach{Rule: rule, Connections: 1, Example: example()})
}

// Story shows the segment that broke a rule, after the few that led up to it.
func (t Trace) Story(flow Flow, life []Segment, culprit Segment) string {
	const context = 6
	at := slices.Index(life, culprit)
	story := fmt.Sprintf("%s to %s, up to %s:", flow.Server, flow.Client, time.Unix(0, int64(culprit.Time)).Format("15:04:05.000"))
	for _, s := range life[max(0, at-context) : at+1] {
		story += fmt.Sprintf("\n  %12v %s flags %#02x seq %d length %d ack %d timestamp %d",
			(s.Time - culprit.Time).Round(time.Microsecond), t.Gateways[s.Gateway], s.Flags, s.Seq, s.Length, s.Ack, s.Timestamp)
	}
	return story
}
