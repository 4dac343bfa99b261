package chaos

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/verify"
	"github.com/tidewater/relay/internal/verify/capture"
	"github.com/tidewater/relay/internal/verify/history"
)

func at(seconds int) time.Time { return time.Unix(int64(seconds), 0) }

// A loss starts as a client that last heard from gw1 at 9 s and was reset at
// 20 s, and a gw1 that lost its power between 10 and 11 s.
type loss struct {
	client history.Record
	last   capture.Segment
	death  death
}

func (l *loss) sentBy(gateway uint16, seconds int) {
	l.last = capture.Segment{Gateway: gateway - 1, Time: sinceEpoch(at(seconds)), Flags: capture.ACK}
}

func (l *loss) listed() { l.death.sockets = map[netip.AddrPort]bool{l.client.Local: true} }

func (l *loss) alsoOn(gateways ...string) {
	l.death.elsewhere = map[string]map[netip.AddrPort]bool{"gw2": {}, "gw3": {}}
	for _, g := range gateways {
		l.death.elsewhere[g][l.client.Local] = true
	}
}

func TestOnlyItsOwnHostOrWorkerExplainsALoss(t *testing.T) {
	const explained = verify.Promise("")
	for name, test := range map[string]struct {
		change func(*loss)
		want   verify.Promise
	}{
		"on the dead host":              {func(*loss) {}, explained},
		"committed to it, and not sent": {func(l *loss) { l.sentBy(2, 9); l.listed() }, explained},
		"left in doubt on its target":   {func(l *loss) { l.sentBy(2, 9); l.alsoOn("gw3") }, explained},
		"still with its last sender":    {func(l *loss) { l.sentBy(2, 9); l.alsoOn("gw2", "gw3") }, verify.NoResetOrFIN},
		"on no gateway at all":          {func(l *loss) { l.sentBy(2, 9); l.alsoOn() }, verify.NoResetOrFIN},
		"on another host":               {func(l *loss) { l.sentBy(2, 9) }, verify.NoResetOrFIN},
		"dormant on it, then resumed":   {func(l *loss) { l.sentBy(2, 15); l.listed() }, verify.NoResetOrFIN},
		"on its next life":              {func(l *loss) { l.sentBy(1, 15) }, verify.NoResetOrFIN},
		"lost before it died":           {func(l *loss) { l.client.Ended = at(9) }, verify.NoResetOrFIN},
		"closed as if all were well":    {func(l *loss) { l.client.Ending = history.Closed }, verify.NoResetOrFIN},
		"left to time out":              {func(l *loss) { l.client.Ending = history.Broken }, verify.AllOrNothing},
		"the dead worker's":             {func(l *loss) { l.death.wholeHost = false; l.client.Ending = history.Closed; l.listed() }, explained},
		"another worker's":              {func(l *loss) { l.death.wholeHost = false }, verify.NoResetOrFIN},
	} {
		l := loss{
			client: history.Record{Protocol: "tcp", Local: netip.MustParseAddrPort("198.19.1.1:40000"), Began: at(1), Ended: at(20), Ending: history.Reset},
			death:  death{cause: "kill", gateway: "gw1", wholeHost: true, from: at(10), until: at(11), mended: at(12)},
		}
		l.sentBy(1, 9)
		test.change(&l)
		server := netip.MustParseAddrPort("192.0.2.1:7001")
		e := evidence{log: log{deaths: []death{l.death}}, vips: []netip.Addr{server.Addr()}, trace: capture.Trace{
			Gateways: []string{"gw1", "gw2"},
			Flows:    map[capture.Flow][]capture.Segment{{Server: server, Client: l.client.Local}: {l.last}},
		}}
		if cause, broken, _ := e.account(l.client); broken != test.want || (cause == "") == (test.want == explained) {
			t.Errorf("%s: put down to %q, breaking %q; want it to break %q", name, cause, broken, test.want)
		}
	}
}

func TestARunInWhichNothingHappenedFails(t *testing.T) {
	report := evidence{Options: Defaults().resolved(), end: time.Minute}.judge()
	if report.Passed || len(report.Violations) != 3 {
		t.Errorf("want too little traffic, too few faults and too few handoffs; got %+v", report.Violations)
	}
}
