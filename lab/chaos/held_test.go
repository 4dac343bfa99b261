package chaos

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/survey"
)

// The client tries gw2 at 60 s, when its bucket is quiet and front2 has no daemon.
func TestAWaitLastsOnlyWhileItsCauseIsProlonged(t *testing.T) {
	waits := func(faults func(*loss)) func(*loss) {
		return func(l *loss) {
			l.sampled(60)
			l.tries(60, 2)
			l.suffers("kill-agent", 50, 70, "front2")
			faults(l)
		}
	}
	wiped := func(l *loss) { l.suffers("wipe-all-stores", 20, 25, "store1", "store2", "store3") }
	lossCases{
		"nothing else":                         {waits(func(*loss) {}), judge.PromptRecovery},
		"a wipe, long before":                  {waits(wiped), judge.PromptRecovery},
		"and a gateway has been missing since": {waits(func(l *loss) { wiped(l); l.suffers("long-kill-agents", 24, 58, "gw1") }), explained},
		"and one went missing much later":      {waits(func(l *loss) { wiped(l); l.suffers("long-kill-agents", 45, 58, "gw1") }), judge.PromptRecovery},
		"no store since the death":             {waits(func(l *loss) { l.suffers("long-filter", 12, 52, "store1", "store2") }), explained},
		"no store for a while, much later":     {waits(func(l *loss) { l.suffers("long-filter", 40, 52, "store1", "store2") }), judge.PromptRecovery},
		"it has just returned":                 {waits(func(l *loss) { l.suffers("isolate-gateway", 40, 52, "gw2") }), explained},
		"it returned long ago":                 {waits(func(l *loss) { l.suffers("isolate-gateway", 30, 42, "gw2") }), judge.PromptRecovery},
	}.run(t)
}

// The client tries gw2 at 60 s. Its bucket is settled there, but it has a route of its own, which names gw3.
func TestAStragglerMayBeHeldOnlyForAFaultyPeersDecision(t *testing.T) {
	routed := func(kind steering.RouteKind, faulty string, until int) func(*loss) {
		return func(l *loss) {
			l.sampled()
			for _, s := range l.samples[50:70] {
				duties := s.duties["gw2"]
				duties.Flows = map[steering.Flow]survey.Duty{steering.NewFlow(flow.Client, flow.Server): {Kind: kind, Peer: gw(3).As4()}}
				s.duties["gw2"] = duties
			}
			l.tries(60, 2)
			l.suffers("freeze-gateway", 50, until, faulty)
		}
	}
	dead := func(proven int, faults ...func(*loss)) func(*loss) {
		return func(l *loss) {
			routed(steering.InHandoff, "gw3", 70)(l)
			l.suffers("long-freeze-gateway", 30, 70, "gw3")
			l.deaths = append(l.deaths, death{
				gateway: "gw3", wholeHost: true, from: at(30), struck: at(30), proven: at(proven), until: at(72), mended: at(72),
				owned: func(capture.Flow) bool { return false },
			})
			for _, fault := range faults {
				fault(l)
			}
		}
	}
	lossCases{
		"it has only just been proved dead": {dead(55), explained},
		"it was proved dead long ago":       {dead(45), judge.PromptRecovery},
		"but another fault put that off":    {dead(45, func(l *loss) { l.suffers("kill-agent", 40, 50, "front2") }), explained},

		"gw3 is frozen":       {routed(steering.InHandoff, "gw3", 70), explained},
		"it has long thawed":  {routed(steering.InHandoff, "gw3", 52), judge.AllOrNothing},
		"another is frozen":   {routed(steering.InHandoff, "gw1", 70), judge.AllOrNothing},
		"it is in no handoff": {routed(steering.Forward, "gw3", 70), judge.AllOrNothing},
	}.run(t)
}

// The client tries gw2 at 40 s. Its agent asks the store half a second before each sample.
func TestOnlyALeapSinceAGatesLastProofExcusesItsSilence(t *testing.T) {
	const reported, justBefore = judge.AllOrNothing, 39900 * time.Millisecond
	// Another client's packets reach gw2 at these times.
	others := func(l *loss, from [4]byte, times ...time.Duration) {
		for _, when := range times {
			l.hops[capture.Flow{}] = append(l.hops[capture.Flow{}], capture.Hop{Time: when, From: from, To: gw(2).As4()})
		}
	}
	nothing := func(*loss) {}
	anyFault := func(l *loss) { l.suffers("kill-agent", 20, 40, "front2") }
	firstWithNoFault := func(l *loss) { others(l, gw(3).As4(), justBefore) }
	aFirstPacket := func(l *loss) { firstWithNoFault(l); anyFault(l) }
	slowAt := func(when time.Duration) func(*loss) {
		return func(l *loss) { anyFault(l); l.delays = []period{{when - 200*time.Millisecond, when}} }
	}
	aSecondPacket := func(l *loss) { others(l, gw(3).As4(), time.Second, justBefore) }
	bootsAt := func(seconds int) func(*loss) {
		return func(l *loss) {
			aSecondPacket(l)
			for _, s := range l.samples[seconds:] {
				duties := s.duties["gw2"]
				duties.Incarnation++
				s.duties["gw2"] = duties
			}
		}
	}
	leaps := func(leapt time.Duration, gateway int, cause func(*loss)) func(*loss) {
		return func(l *loss) {
			l.sampled()
			for i, s := range l.samples {
				duties, now := s.duties["gw2"], time.Duration(i)*time.Second
				if duties.Asked = now - time.Second/2; now >= leapt {
					duties.Leapt = leapt
				}
				s.duties["gw2"] = duties
			}
			others(l, frontAddr(1).As4(), time.Second, 35*time.Second)
			l.tries(40, gateway)
			cause(l)
		}
	}
	lossCases{
		"just before":               {leaps(justBefore, 2, aFirstPacket), explained},
		"on that packet":            {leaps(40001*time.Millisecond, 2, aFirstPacket), explained},
		"before the proof":          {leaps(39400*time.Millisecond, 2, aFirstPacket), reported},
		"later":                     {leaps(41100*time.Millisecond, 2, aFirstPacket), reported},
		"at another gateway":        {leaps(justBefore, 3, aFirstPacket), reported},
		"with no fault or boot":     {leaps(justBefore, 2, firstWithNoFault), reported},
		"on a slow machine":         {leaps(justBefore, 2, slowAt(justBefore)), explained},
		"that was slow long before": {leaps(justBefore, 2, slowAt(30*time.Second)), judge.PromptRecovery},
		"with no cause":             {leaps(justBefore, 2, nothing), reported},
		"with some other fault":     {leaps(justBefore, 2, anyFault), judge.PromptRecovery},
		"on a node's second":        {leaps(justBefore, 2, aSecondPacket), reported},
		"its first since a boot":    {leaps(justBefore, 2, bootsAt(30)), explained},
		"its first since a queue":   {leaps(justBefore, 2, func(l *loss) { aSecondPacket(l); l.suffers("queue", 0, 2, "gw3") }), explained},
		"another node had a queue":  {leaps(justBefore, 2, func(l *loss) { aSecondPacket(l); l.suffers("queue", 0, 2, "gw1") }), reported},
	}.run(t)
}

// The store is wiped at 20 s, and the client's packet ends at front1 at 50 s.
func TestOnlyAFrontThatBootedFromAWipedStoreMayLackAnOwner(t *testing.T) {
	boots := func(booted, missingUntil int) func(*loss) {
		return func(l *loss) {
			l.suffers("wipe-all-stores", 20, 22, "store1", "store2", "store3")
			l.suffers("long-freeze-gateway", 21, missingUntil, "gw3")
			l.suffers("kill-front", booted-1, booted, "front1")
			l.tries(50)
		}
	}
	lossCases{
		"while a gateway is missing": {boots(25, 55), explained},
		"it booted before the wipe":  {boots(15, 55), judge.AllOrNothing},
		"the gateway is long back":   {boots(25, 30), judge.AllOrNothing},
	}.run(t)
}

// gw1 sends at 20 s, and gw2 starts beyond that at 26 s.
func TestOnlyAGatewayThatHadItBehindAQueueExcusesAGap(t *testing.T) {
	for name, c := range map[string]struct {
		fault           string
		from, to, hadIt int
		gap, resent     uint32
		excused         bool
	}{
		"it had it":          {"queue", 19, 24, 23, 400, 400, true},
		"not all was resent": {"queue", 19, 24, 23, 400, 300, false},
		"more than a batch":  {"queue", 19, 24, 23, 66_000, 66_000, false},
		"only before":        {"queue", 19, 24, 18, 400, 400, false},
		"no queue by then":   {"queue", 10, 15, 23, 400, 400, false},
		"it had no agent":    {"kill-agent", 19, 24, 23, 400, 400, false},
	} {
		l := newLoss()
		l.suffers(c.fault, c.from, c.to, "gw3")
		l.tries(c.hadIt, 3)
		l.trace.Flows[flow] = []capture.Segment{{Gateway: 0, Time: 20 * time.Second, Seq: 100}, {Gateway: 1, Time: 26 * time.Second, Seq: 100 + c.gap}}
		for sent := uint32(0); sent < c.resent; sent += 100 {
			l.trace.Flows[flow] = append(l.trace.Flows[flow], capture.Segment{Gateway: 1, Time: 27 * time.Second, Seq: 100 + sent, Length: 100})
		}
		summary := capture.Check(l.trace, capture.Expectations{MaxMoves: 9, Unheard: l.wasUnheard, Passed: l.passedAQueue})
		if excused := len(summary.Breaches) == 0; excused != c.excused {
			t.Errorf("%s: the capture found %+v", name, summary.Breaches)
		}
	}
}
