package chaos

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/history"
	"github.com/tidewater/relay/server/lab/judge/survey"
)

var flow = capture.Flow{Server: netip.MustParseAddrPort("192.0.2.1:7001"), Client: netip.MustParseAddrPort("198.19.1.1:40000")}

func at(seconds int) time.Time { return time.Unix(int64(seconds), 0) }

func gw(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(n)}) }

func frontAddr(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 1, byte(n)}) }

// A loss starts as a client that last heard from gw1 at 9 s and was reset at
// 100 s, and a gw1 that had its socket, and lost its power between 10 and 12 s.
type loss struct {
	evidence
	client history.Record
	death  death
}

func newLoss() *loss {
	l := &loss{
		client: history.Record{Protocol: "tcp", Local: flow.Client, Began: at(1), Ended: at(100), Ending: history.Reset},
		death:  death{cause: "kill", gateway: "gw1", addr: gw(1), wholeHost: true, from: at(10), struck: at(11), until: at(12), surveyed: at(13), proven: at(13), mended: at(14)},
	}
	l.death.owned = func(capture.Flow) bool { return true }
	l.lab = lab.Status{VIP4: flow.Server.Addr(), Nodes: []lab.NodeStatus{
		{Name: "front1", Role: "front", Addrs: []netip.Addr{frontAddr(1)}},
		{Name: "front2", Role: "front", Addrs: []netip.Addr{frontAddr(2)}},
		{Name: "client1", Role: "client"}, {Name: "router1", Role: router}, {Name: "router2", Role: router}, {Name: "store1", Role: store}, {Name: "store2", Role: store}, {Name: "store3", Role: store},
	}}
	l.trace = capture.Trace{Gateways: []string{"gw1", "gw2", "gw3"}, Flows: map[capture.Flow][]capture.Segment{}}
	l.hops = map[capture.Flow][]capture.Hop{}
	for i, name := range l.trace.Gateways {
		l.lab.Nodes = append(l.lab.Nodes, lab.NodeStatus{Name: name, Role: "gateway", Addrs: []netip.Addr{gw(i + 1)}})
	}
	l.sends(1, 9, capture.ACK)
	l.had(survey.Serving)
	return l
}

func (l *loss) sends(n uint16, seconds int, flags uint8) {
	l.trace.Flows[flow] = append(l.trace.Flows[flow], capture.Segment{Gateway: n - 1, Time: sinceEpoch(at(seconds)), Flags: flags})
}

func (l *loss) onlySender(n uint16, seconds int, flags uint8) {
	clear(l.trace.Flows)
	l.sends(n, seconds, flags)
}

func (l *loss) had(s survey.Standing) { l.death.had = survey.Sockets{flow: {Standing: s}} }

func (l *loss) elsewhere(s survey.Standing, peer int) {
	l.death.elsewhere = append(l.death.elsewhere, survey.Sockets{flow: {Standing: s, Peer: gw(peer)}})
}

// passedThrough is a connection that gw2 last sent for, and of which gw1 had nothing.
func (l *loss) passedThrough() {
	l.onlySender(2, 9, capture.ACK)
	l.had(survey.Absent)
}

// tries sends a packet of the client's to front1, and from there through some gateways.
func (l *loss) tries(seconds int, gateways ...int) {
	hop := capture.Hop{Time: sinceEpoch(at(seconds)), To: frontAddr(1).As4()}
	l.hops[flow] = append(l.hops[flow], hop)
	for _, g := range gateways {
		hop = capture.Hop{Time: hop.Time + 1, From: hop.To, To: gw(g).As4()}
		l.hops[flow] = append(l.hops[flow], hop)
	}
}

// suffers has a kind of fault strike between two times. For a cut, the second node is the peer.
func (l *loss) suffers(name string, from, to int, nodes ...string) {
	f := fault{kind: kinds[slices.Index(Kinds(), name)]}
	if f.scope == aPeer {
		nodes, f.peer = nodes[:1], nodes[1]
	}
	for _, n := range nodes {
		f.nodes = append(f.nodes, l.lab.Node(n))
	}
	l.outages = append(l.outages, f.outages(l.lab, at(from), at(to))...)
	if name == "cut-off" || name == "blip-gateway" {
		l.cuts = append(l.cuts, &cut{period: period{sinceEpoch(at(from)), sinceEpoch(at(to))}, node: nodes[0]})
	}
}

// sampled has the gates show the client's bucket as settled each second, except at some, when gw2 keeps it quiet for gw3.
func (l *loss) sampled(except ...int) {
	for seconds := range 100 {
		duty := survey.Duty{Kind: steering.Local}
		if slices.Contains(except, seconds) {
			duty.Quiet, duty.Peer = true, gw(3).As4()
		}
		duties := survey.Duties{Layout: steering.Layout{Buckets: 1}, Buckets: []survey.Duty{duty}, MayReset: true}
		l.samples = append(l.samples, sample{time: sinceEpoch(at(seconds)), duties: map[string]survey.Duties{"gw2": duties}})
	}
}

// gw3Dies has a second host lose its power at 35 s.
func (l *loss) gw3Dies(ownsTheBucket bool) {
	l.deaths = append(l.deaths, death{
		gateway: "gw3", wholeHost: true, from: at(35), struck: at(35), until: at(36), mended: at(37),
		owned: func(capture.Flow) bool { return ownsTheBucket },
	})
}

func (l *loss) timesOut() { l.client.Ending, l.client.TimedOut = history.Broken, true }

func (l *loss) ofAWorker() { l.death.wholeHost = false }

const explained = judge.Promise("")

type lossCases map[string]struct {
	change func(*loss)
	want   judge.Promise
}

func (cases lossCases) run(t *testing.T) {
	for name, test := range cases {
		l := newLoss()
		test.change(l)
		l.deaths, l.leaps = append(l.deaths, l.death), l.findLeaps()
		l.steered, l.steeredBy = l.findSteered()
		if cause, broken, _ := l.account(l.client); broken != test.want || (cause == "") == (test.want == explained) {
			t.Errorf("%s: put down to %q, breaking %q; want it to break %q", name, cause, broken, test.want)
		}
	}
}

func TestOnlyItsOwnHostOrWorkerExplainsALoss(t *testing.T) {
	const ack, reported = capture.ACK, judge.NoResetOrFIN
	lossCases{
		"on the dead host":              {func(*loss) {}, explained},
		"committed to it, and not sent": {func(l *loss) { l.onlySender(2, 9, ack); l.had(survey.Dormant) }, explained},
		"its SYN cookie":                {func(l *loss) { l.onlySender(1, 9, capture.SYN|ack); l.had(survey.Absent) }, explained},
		"on another host":               {(*loss).passedThrough, reported},
		"gone from it before it died":   {func(l *loss) { l.had(survey.Absent) }, reported},
		"an earlier use's TIME_WAIT":    {func(l *loss) { l.passedThrough(); l.had(survey.Ended) }, reported},
		"on its next life":              {func(l *loss) { l.sends(1, 15, ack) }, reported},
		"reset once that was proven":    {func(l *loss) { l.sends(2, 13, capture.RST) }, explained},
		"reset before that":             {func(l *loss) { l.sends(2, 12, capture.RST) }, reported},
		"lost before it died":           {func(l *loss) { l.client.Ended = at(9) }, reported},
		"closed as if all were well":    {func(l *loss) { l.client.Ending = history.Closed }, reported},

		"in doubt, and it was the source":   {func(l *loss) { l.passedThrough(); l.elsewhere(survey.Dormant, 1) }, explained},
		"in doubt, but another's":           {func(l *loss) { l.passedThrough(); l.elsewhere(survey.Dormant, 2) }, reported},
		"a leftover on some gateway":        {func(l *loss) { l.passedThrough(); l.elsewhere(survey.Fenced, 1) }, reported},
		"its commit had reached the target": {func(l *loss) { l.elsewhere(survey.Serving, 0) }, reported},
		"its target has passed it on":       {func(l *loss) { l.elsewhere(survey.Leaving, 3) }, reported},
		"a target, whose source aborted":    {func(l *loss) { l.onlySender(2, 9, ack); l.had(survey.Dormant); l.elsewhere(survey.Serving, 0) }, reported},
		"a target, whose source sent again": {func(l *loss) { l.onlySender(2, 12, ack); l.had(survey.Dormant) }, reported},
		"a target, whose source may commit": {func(l *loss) { l.onlySender(2, 9, ack); l.had(survey.Dormant); l.elsewhere(survey.Leaving, 1) }, explained},
		"a stale copy lies on some third":   {func(l *loss) { l.elsewhere(survey.Dormant, 2) }, explained},

		"the dead worker's":           {func(l *loss) { l.ofAWorker(); l.client.Ending = history.Closed; l.sends(1, 30, ack) }, explained},
		"another worker's":            {func(l *loss) { l.ofAWorker(); l.had(survey.Absent) }, reported},
		"in doubt, and a worker died": {func(l *loss) { l.ofAWorker(); l.passedThrough(); l.elsewhere(survey.Dormant, 1) }, reported},
		"it outlived the worker":      {func(l *loss) { l.ofAWorker(); l.sends(2, 12, ack); l.sends(1, 13, ack) }, reported},
	}.run(t)
}

func TestOnlyADeathExcusesACapturedReset(t *testing.T) {
	const fin, rst = capture.FIN | capture.ACK, capture.RST
	for name, test := range map[string]struct {
		change  func(*loss)
		excused bool
	}{
		"the successor's":                 {func(l *loss) { l.sends(2, 20, rst) }, true},
		"one from before the proof":       {func(l *loss) { l.sends(2, 12, rst) }, false},
		"one from before the death":       {func(l *loss) { l.onlySender(1, 5, capture.ACK); l.sends(1, 6, rst) }, false},
		"after a FIN on the dead host":    {func(l *loss) { l.sends(1, 9, fin); l.had(survey.Ended); l.sends(2, 20, rst) }, true},
		"after a FIN elsewhere":           {func(l *loss) { l.passedThrough(); l.sends(2, 9, fin); l.sends(3, 20, rst) }, false},
		"after a move had repeated a FIN": {func(l *loss) { l.passedThrough(); l.sends(2, 20, fin); l.sends(3, 20, fin); l.sends(3, 20, rst) }, false},
		"on the tuple's next connection":  {func(l *loss) { l.sends(2, 30, capture.SYN|capture.ACK); l.sends(2, 31, rst) }, false},
		"a refusal as it boots":           {func(l *loss) { l.onlySender(1, 13, rst|capture.ACK) }, true},
		"a refusal once it has booted":    {func(l *loss) { l.sends(1, 15, rst|capture.ACK) }, false},
		"another gateway's refusal":       {func(l *loss) { l.onlySender(2, 13, rst|capture.ACK) }, false},
	} {
		l := newLoss()
		test.change(l)
		l.deaths = []death{l.death}
		summary := capture.Check(l.trace, capture.Expectations{MaxMoves: 9, Left: map[netip.AddrPort]bool{flow.Client: true}, Lost: l.lost})
		if excused := len(summary.Breaches) == 0; excused != test.excused {
			t.Errorf("%s: the capture found %+v", name, summary.Breaches)
		}
	}
}

func TestOnlyItsOwnRefusalByABootingGatewayExcusesAClient(t *testing.T) {
	refused := func(n uint16, seconds, ended int) func(*loss) {
		return func(l *loss) {
			l.client.NeverConnected, l.client.Ended = true, at(ended)
			l.onlySender(n, seconds, capture.RST|capture.ACK)
		}
	}
	lossCases{
		"as it boots":         {refused(1, 13, 14), explained},
		"once it has booted":  {refused(1, 15, 16), judge.NoResetOrFIN},
		"by another gateway":  {refused(2, 13, 14), judge.NoResetOrFIN},
		"of the tuple's next": {refused(1, 13, 12), judge.NoResetOrFIN},
	}.run(t)
}

func TestARunInWhichNothingHappenedFails(t *testing.T) {
	report := evidence{Options: Defaults().resolved(), end: time.Minute}.judge()
	if report.Passed || len(report.Violations) != 3 {
		t.Errorf("want too little traffic, too few faults and too few handoffs; got %+v", report.Violations)
	}
}
