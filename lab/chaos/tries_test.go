package chaos

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/history"
)

func TestADeadHostsClientIsOwedAResetForWhateverItSends(t *testing.T) {
	const rst, reported = capture.RST, judge.AllOrNothing
	lossCases{
		"answered":                        {func(l *loss) { l.tries(40, 2); l.sends(2, 41, rst) }, explained},
		"sent to the dead, within 15 s":   {func(l *loss) { l.tries(24, 1) }, explained},
		"sent to the dead, later":         {func(l *loss) { l.tries(26, 1) }, reported},
		"the same, while it is still off": {func(l *loss) { l.tries(26, 2, 1); l.suffers("long-kill-gateway", 10, 30, "gw1") }, explained},
		"forwarded to the dead":           {func(l *loss) { l.tries(40, 2, 1) }, reported},
		"swallowed by a front":            {func(l *loss) { l.tries(40) }, reported},
		"swallowed by the successor":      {func(l *loss) { l.tries(40, 2) }, reported},
		"swallowed, though reset at last": {func(l *loss) { l.tries(40, 2); l.tries(90, 2); l.sends(2, 91, rst) }, reported},
		"its bucket lost its next owner":  {func(l *loss) { l.tries(40, 2); l.gw3Dies(true) }, explained},
		"some other bucket did":           {func(l *loss) { l.tries(40, 2); l.gw3Dies(false) }, reported},
		"held for another, and then lost": {func(l *loss) { l.tries(40, 2); l.suffers("pause", 39, 41, "gw3"); l.suffers("pause", 45, 50, "gw2") }, explained},

		"timed out, and never seen to try": {(*loss).timesOut, reported},
		"timed out, deaf to a reset":       {func(l *loss) { l.timesOut(); l.tries(40, 2); l.sends(2, 41, rst) }, reported},
		"timed out, the reset's way cut": {func(l *loss) {
			l.timesOut()
			l.tries(40, 2)
			l.sends(2, 41, rst)
			l.suffers("cut", 39, 41, "gw2", "client1")
		}, explained},
		"timed out, one try swallowed":     {func(l *loss) { l.timesOut(); l.tries(40, 2); l.suffers("pause", 39, 41, "gw2"); l.tries(60, 3) }, reported},
		"timed out, though its host lived": {func(l *loss) { l.timesOut(); l.passedThrough(); l.tries(40, 2); l.suffers("pause", 39, 41, "gw2") }, reported},
		"broke, rather than timed out":     {func(l *loss) { l.client.Ending = history.Broken; l.tries(40, 2); l.suffers("pause", 39, 41, "gw2") }, reported},
	}.run(t)
}

func TestAFrontsCopyIsOwedNoResetAndExcusesNothing(t *testing.T) {
	const reported = judge.AllOrNothing
	copyToGw3 := func(from [4]byte, spare, frozen bool, path ...int) func(*loss) {
		return func(l *loss) {
			l.tries(40, path...)
			l.hops[flow] = append(l.hops[flow], capture.Hop{Time: sinceEpoch(at(40)) + 2, From: from, To: gw(3).As4(), Spare: spare})
			if frozen {
				l.suffers("freeze-gateway", 39, 41, "gw2")
			}
		}
	}
	front1 := frontAddr(1).As4()
	lossCases{
		"the owner was frozen":         {copyToGw3(front1, true, true, 2), explained},
		"it was sound":                 {copyToGw3(front1, true, false, 2), reported},
		"the front sent only the copy": {copyToGw3(front1, true, true), reported},
		"it was not a copy":            {copyToGw3(front1, false, true, 2), reported},
		"it was not a front's":         {copyToGw3(gw(2).As4(), true, true, 2), reported},
	}.run(t)
}

// Each client's one try is at 40 s, through front1. The verdict is the same whether it was reset later, or timed out.
func TestOnlyAFaultInAPacketsWayExcusesItsLoss(t *testing.T) {
	const reported = judge.AllOrNothing
	atFront, atGateway, forwarded := []int{}, []int{2}, []int{3, 2}
	for name, c := range map[string]struct {
		path     []int
		fault    string
		from, to int
		nodes    []string
		heldUp   bool
		want     judge.Promise
	}{
		"its front is booting":           {atFront, "kill-front", 39, 41, []string{"front1"}, false, explained},
		"another front is":               {atFront, "kill-front", 39, 41, []string{"front2"}, false, reported},
		"it is cut from a router":        {atFront, "cut", 39, 41, []string{"front1", "router1"}, false, explained},
		"it is cut from a gateway":       {atFront, "cut", 39, 41, []string{"front1", "gw2"}, false, reported},
		"its front has no daemon":        {atFront, "kill-agent", 39, 41, []string{"front1"}, false, reported},
		"at a front, with no store":      {atFront, "kill-all-stores", 39, 41, []string{"store1", "store2"}, true, reported},
		"its front's table may be stale": {atGateway, "kill-agent", 39, 41, []string{"front1"}, false, explained},
		"another front's may be":         {atGateway, "kill-agent", 39, 41, []string{"front2"}, false, reported},

		"the gateway is cut off":    {atGateway, "blip-gateway", 39, 41, []string{"gw2"}, false, explained},
		"it has no agent":           {atGateway, "kill-agent", 39, 41, []string{"gw2"}, false, explained},
		"it had none earlier":       {atGateway, "kill-agent", 30, 34, []string{"gw2"}, false, reported},
		"it has none later":         {atGateway, "kill-agent", 45, 50, []string{"gw2"}, false, reported},
		"its clock is wrong":        {atGateway, "jump-clock", 39, 41, []string{"gw2"}, true, reported},
		"it is cut from a store":    {atGateway, "cut", 39, 41, []string{"store1", "gw2"}, false, explained},
		"it is cut from that front": {atGateway, "cut", 39, 41, []string{"gw2", "front1"}, false, explained},
		"it is cut from another":    {atGateway, "cut", 39, 41, []string{"gw2", "front2"}, false, reported},
		"the way to it is cut":      {forwarded, "cut", 39, 41, []string{"gw2", "gw3"}, false, explained},
		"some other way to it is":   {atGateway, "cut", 39, 41, []string{"gw2", "gw3"}, false, reported},

		"another gateway is out":         {atGateway, "isolate-gateway", 30, 41, []string{"gw3"}, false, reported},
		"and holds up the bucket":        {atGateway, "isolate-gateway", 30, 41, []string{"gw3"}, true, explained},
		"and did so earlier":             {atGateway, "isolate-gateway", 20, 34, []string{"gw3"}, true, reported},
		"some third gateway is out":      {atGateway, "isolate-gateway", 30, 41, []string{"gw1"}, true, judge.PromptRecovery},
		"the holder is cut from a front": {atGateway, "cut", 30, 41, []string{"gw3", "front2"}, true, judge.PromptRecovery},
		"the holder is cut from it":      {atGateway, "cut", 30, 41, []string{"gw3", "gw2"}, true, explained},
		"its front is cut off":           {atGateway, "cut-off", 39, 41, []string{"front1"}, false, explained},
		"its last gateway is":            {forwarded, "blip-gateway", 39, 41, []string{"gw3"}, false, explained},
		"that one was, until just then":  {forwarded, "blip-gateway", 37, 39, []string{"gw3"}, false, reported},
		"that one is about to die":       {forwarded, "kill-gateway", 40, 42, []string{"gw3"}, false, reported},
		"that one only has a queue":      {forwarded, "queue", 39, 41, []string{"gw3"}, false, reported},
		"one store has just failed":      {atGateway, "kill-store", 39, 41, []string{"store1"}, false, explained},
		"one store failed a while ago":   {atGateway, "kill-store", 30, 41, []string{"store1"}, false, reported},
		"two did":                        {atGateway, "kill-all-stores", 30, 41, []string{"store1", "store2"}, false, explained},
		"two were off earlier":           {atGateway, "kill-all-stores", 25, 30, []string{"store1", "store2"}, false, reported},
		"they came back empty":           {atGateway, "wipe-all-stores", 25, 30, []string{"store1", "store2"}, false, explained},
	} {
		strike := func(l *loss) {
			l.sampled(map[bool]int{true: 41, false: 38}[c.heldUp])
			l.tries(40, c.path...)
			l.suffers(c.fault, c.from, c.to, c.nodes...)
		}
		lossCases{name: {strike, c.want}, name + ", and it timed out": {func(l *loss) { strike(l); l.timesOut() }, c.want}}.run(t)
	}
}

// gw1 sends at 20 s and gw2 at 26 s. They answer one SYN differently, or gw2 starts beyond where gw1 was seen to stop.
func TestOnlyAnUnheardGatewayExcusesASecondAnswerOrAGap(t *testing.T) {
	for name, c := range map[string]struct {
		fault    string
		from, to int
		nodes    []string
		excused  bool
	}{
		"the first was cut off": {"isolate-gateway", 19, 22, []string{"gw1"}, true},
		"the second was":        {"isolate-gateway", 19, 22, []string{"gw2"}, true},
		"a third was":           {"isolate-gateway", 19, 22, []string{"gw3"}, false},
		"the first was, before": {"isolate-gateway", 10, 15, []string{"gw1"}, false},
		"the first was, after":  {"isolate-gateway", 28, 31, []string{"gw1"}, false},
		"every front was off":   {"kill-all-fronts", 19, 22, []string{"front1", "front2"}, true},
		"one front was":         {"kill-front", 19, 22, []string{"front1"}, false},
		"it had no agent":       {"kill-agent", 19, 22, []string{"gw1"}, false},
		"it had lost a store":   {"cut", 19, 22, []string{"gw1", "store1"}, false},
	} {
		l := newLoss()
		l.suffers(c.fault, c.from, c.to, c.nodes...)
		segment := func(gateway uint16, seconds int, flags uint8, seq uint32) capture.Segment {
			return capture.Segment{Gateway: gateway - 1, Time: sinceEpoch(at(seconds)), Flags: flags | capture.ACK, Seq: seq}
		}
		for _, l.trace.Flows[flow] = range [][]capture.Segment{
			{segment(1, 20, capture.SYN, 100), segment(2, 26, capture.SYN, 500), segment(2, 27, 0, 501), segment(1, 30, capture.SYN, 100)},
			{segment(1, 20, 0, 100), segment(2, 26, 0, 500), {Gateway: 1, Time: sinceEpoch(at(27)), Seq: 100, Length: 400}},
		} {
			summary := capture.Check(l.trace, capture.Expectations{MaxMoves: 9, Unheard: l.wasUnheard})
			if excused := len(summary.Breaches) == 0; excused != c.excused {
				t.Errorf("%s: the capture found %+v", name, summary.Breaches)
			}
		}
	}
}

func TestOnlyFaultsThatTookEverySYNExcuseAClientThatNeverConnected(t *testing.T) {
	const reported = judge.AllOrNothing
	dials := func(fault, node string, seconds ...int) func(*loss) {
		return func(l *loss) {
			clear(l.trace.Flows)
			l.client.Began, l.client.NeverConnected = at(30), true
			l.timesOut()
			l.suffers(fault, 29, 50, node)
			for _, s := range seconds {
				l.tries(s, 2)
			}
		}
	}
	// A sample that is stamped just before the SYN is the first or the last to show gw2 with the bucket. Its gate is read some milliseconds from the SYN.
	readLate := func(gains bool, from, to int) func(*loss) {
		return func(l *loss) {
			dials("kill-all-stores", "store1", 49)(l)
			l.suffers("kill-all-stores", 29, 50, "store2")
			l.sampled()
			lacking := l.samples[50:]
			if gains {
				lacking = l.samples[:49]
			}
			for _, s := range lacking {
				clear(s.duties)
			}
			s := &l.samples[49]
			s.read = map[string]period{"gw2": {s.time + time.Duration(from)*time.Millisecond, s.time + time.Duration(to)*time.Millisecond}}
			s.time -= 50 * time.Millisecond
		}
	}
	lossCases{
		"it had the bucket when read, just after": {readLate(true, 20, 30), explained},
		"it had it when read, just then":          {readLate(true, -20, 30), explained},
		"it had it when read, just before":        {readLate(true, -30, -20), reported},
		"it had it just after, and lost it later": {readLate(false, 20, 30), reported},
	}.run(t)
	unreachable := func(l *loss) {
		clear(l.trace.Flows)
		l.client = history.Record{Protocol: "tcp", Began: at(30), Ended: at(30), Ending: history.Broken, NeverConnected: true, Unreachable: true}
	}
	inTurn := func(fault string, silent bool) func(*loss) {
		return func(l *loss) {
			unreachable(l)
			l.Fleet.Routers = 2
			l.suffers(fault, 22, 25, "front1")
			l.suffers(fault, 29, 31, "front2")
			for when := 28 * time.Second; when < 32*time.Second && !silent; when += 10 * time.Millisecond {
				l.hops[flow] = append(l.hops[flow], capture.Hop{Time: when, From: frontAddr(1).As4(), To: gw(2).As4()})
			}
		}
	}
	lastSteered := func(when time.Duration) func(*loss) {
		return func(l *loss) {
			inTurn("kill-front", true)(l)
			l.hops[flow] = append(l.hops[flow], capture.Hop{Time: when, From: frontAddr(1).As4(), To: gw(2).As4()})
		}
	}
	lossCases{
		"the first came back, and fell silent too": {lastSteered(28 * time.Second), reported},
		"it last steered before it was mended":     {lastSteered(24500 * time.Millisecond), explained},
		"fronts failed in turn, and fell silent":   {inTurn("kill-front", true), explained},
		"but the first was back at work":           {inTurn("kill-front", false), reported},
		"they were paused, with no BGP":            {func(l *loss) { unreachable(l); l.suffers("pause", 29, 31, "front1", "front2") }, reported},
		"its gateway was frozen":                   {dials("freeze-gateway", "gw2", 30, 49), explained},
		"but not for the last":                     {dials("freeze-gateway", "gw2", 30, 49, 65), reported},
		"the store was out, and it had the bucket": {func(l *loss) {
			dials("kill-all-stores", "store1", 30, 49)(l)
			l.suffers("kill-all-stores", 29, 50, "store2")
			l.sampled(30, 49)
		}, reported},
		"the store was out, and it had not": {func(l *loss) {
			dials("kill-all-stores", "store1", 30, 49)(l)
			l.suffers("kill-all-stores", 29, 50, "store2")
			l.samples = []sample{{}}
		}, explained},
		"no router had a front":    {func(l *loss) { unreachable(l); l.suffers("kill-all-fronts", 29, 31, "front1", "front2") }, explained},
		"both routers were frozen": {func(l *loss) { unreachable(l); l.suffers("freeze", 29, 31, "router1", "router2") }, explained},
		"one was":                  {func(l *loss) { unreachable(l); l.suffers("freeze", 29, 31, "router1") }, reported},
		"there was one":            {func(l *loss) { unreachable(l); l.suffers("kill-front", 29, 31, "front1") }, reported},
		"they had no daemons":      {func(l *loss) { unreachable(l); l.suffers("kill-agents", 29, 31, "front1", "front2") }, reported},
		"it gave up at once":       {dials("freeze-gateway", "gw2", 30), reported},
		"another gateway was":      {dials("freeze-gateway", "gw3", 30, 49), reported},
		"its gateway had no agent": {dials("kill-agent", "gw2", 30, 49), reported},
	}.run(t)
}

func TestOnlyAnUnheardGatewayMayAnswerForATuplesEarlierConnection(t *testing.T) {
	for name, c := range map[string]struct {
		unheard string
		ack     uint32
		excused bool
	}{"it was unheard": {"gw1", 70, true}, "another was": {"gw3", 70, false}, "with other numbers": {"gw1", 71, false}} {
		l := newLoss()
		l.suffers("isolate-gateway", 21, 25, c.unheard)
		l.trace.Flows[flow] = []capture.Segment{
			{Gateway: 0, Time: sinceEpoch(at(20)), Flags: capture.ACK, Seq: 100, Ack: 70},
			{Gateway: 1, Time: sinceEpoch(at(26)), Flags: capture.SYN | capture.ACK, Seq: 500, Ack: 900},
			{Gateway: 0, Time: sinceEpoch(at(27)), Flags: capture.ACK, Seq: 100, Ack: c.ack},
		}
		summary := capture.Check(l.trace, capture.Expectations{MaxMoves: 9, Unheard: l.wasUnheard})
		if excused := len(summary.Breaches) == 0; excused != c.excused {
			t.Errorf("%s: the capture found %+v", name, summary.Breaches)
		}
	}
}
