package chaos

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/history"
	"github.com/tidewater/relay/server/lab/judge/survey"
)

// A client of gw1's waits from 20 s.
func TestAStallIsBoundedByTheFaultsThatItMet(t *testing.T) {
	inAHandoff := func(l *loss) {
		l.sampled()
		for _, s := range l.samples[20:30] {
			s.duties["gw1"] = survey.Duties{Layout: steering.Layout{Buckets: 1}, Buckets: []survey.Duty{{Kind: steering.InHandoff, Peer: gw(2).As4()}}}
		}
	}
	triesFront2 := func(l *loss, seconds int) {
		l.hops[flow] = append(l.hops[flow], capture.Hop{Time: sinceEpoch(at(seconds)), To: frontAddr(2).As4()})
	}
	for name, c := range map[string]struct {
		faults func(*loss)
		until  int // the last second at which it may end
	}{
		"no fault":               {func(*loss) {}, 25},
		"its gateway was frozen": {func(l *loss) { l.suffers("freeze-gateway", 20, 27, "gw1") }, 42},
		"the machine was late, on two cores at once": {func(l *loss) {
			l.delays = []period{{21 * time.Second, 23 * time.Second}, {22 * time.Second, 24 * time.Second}}
		}, 31},
		"it was late before":      {func(l *loss) { l.delays = []period{{15 * time.Second, 19 * time.Second}} }, 25},
		"another was":             {func(l *loss) { l.suffers("freeze-gateway", 20, 27, "gw2") }, 25},
		"its own was, too late":   {func(l *loss) { l.suffers("freeze-gateway", 26, 33, "gw1") }, 25},
		"again, as it backed off": {func(l *loss) { l.suffers("pause", 20, 27, "gw1"); l.suffers("pause", 34, 35, "gw1") }, 43},
		"and that took a segment": {func(l *loss) {
			l.suffers("pause", 20, 27, "gw1")
			l.suffers("blip-gateway", 34, 35, "gw1")
			l.sends(1, 36, capture.ACK)
		}, 59},
		"for longer than a backoff": {func(l *loss) { l.suffers("freeze-gateway", 20, 219, "gw1") }, 360},
		"twice, with no gap":        {func(l *loss) { l.suffers("pause", 12, 18, "gw1"); l.suffers("pause", 18, 19, "gw1") }, 34},
		"its agent died just then":  {func(l *loss) { l.suffers("kill-agent", 20, 27, "gw1") }, 42},
		"it was served after that": {func(l *loss) {
			l.suffers("kill-agent", 15, 27, "gw1")
			l.trace.Flows[flow] = append(l.trace.Flows[flow], capture.Segment{Time: 19 * time.Second, Length: 1})
		}, 25},
		"a worker was stopped":      {func(l *loss) { l.deaths = []death{{gateway: "gw1", from: at(20), struck: at(28)}} }, 42},
		"its agent was filtered":    {func(l *loss) { l.suffers("filter", 20, 27, "gw1") }, 25},
		"in a handoff":              {func(l *loss) { inAHandoff(l); l.suffers("kill-agent", 20, 25, "gw2") }, 42},
		"a third agent was":         {func(l *loss) { inAHandoff(l); l.suffers("kill-agent", 20, 25, "gw3") }, 25},
		"a front took two packets":  {func(l *loss) { l.suffers("kill-front", 20, 30, "front1"); l.tries(24); l.tries(28) }, 42},
		"it had sent that one none": {func(l *loss) { l.suffers("kill-front", 20, 30, "front1") }, 25},
		"a sound front took them":   {func(l *loss) { l.tries(24); l.tries(28) }, 25},
		"every front was off":       {func(l *loss) { l.sampled(); l.suffers("kill-all-fronts", 20, 26, "front1", "front2") }, 42},

		"it was cut from its front":   {func(l *loss) { l.tries(19, 1); l.suffers("cut", 20, 27, "front1", "client1") }, 42},
		"it began in that cut":        {func(l *loss) { l.tries(28, 1); l.suffers("cut", 20, 27, "front1", "client1") }, 42},
		"and went to another":         {func(l *loss) { triesFront2(l, 22); l.suffers("cut", 20, 27, "front1", "client1") }, 25},
		"it was cut from another":     {func(l *loss) { l.tries(19, 1); l.suffers("cut", 20, 27, "front2", "client1") }, 25},
		"the store was cut from it":   {func(l *loss) { l.tries(19, 1); l.suffers("cut", 20, 27, "front1", "store1") }, 25},
		"that cut was over":           {func(l *loss) { l.tries(9, 1); l.suffers("cut", 10, 18, "front1", "client1") }, 25},
		"that cut came too late":      {func(l *loss) { l.tries(19, 1); l.suffers("cut", 26, 33, "front1", "client1") }, 25},
		"it had left that front":      {func(l *loss) { l.tries(18, 1); triesFront2(l, 19); l.suffers("cut", 20, 27, "front1", "client1") }, 25},
		"it left that front, in time": {func(l *loss) { l.tries(19, 1); triesFront2(l, 22); l.suffers("cut", 20, 27, "front1", "client1") }, 29},
	} {
		for _, until := range []int{c.until, c.until + 1} {
			l := newLoss()
			l.client.Ended = time.Time{}
			c.faults(l)
			l.client.Stalls = []history.Stall{{From: 20 * time.Second, To: time.Duration(until) * time.Second}}
			var found tally
			if l.checkStalls(l.client, &found); (len(found) > 0) != (until > c.until) {
				t.Errorf("%s, and it waited until %d s: found %v", name, until, found)
			}
		}
	}
}

// A client waits from 20 s, and a front takes its packet then.
func TestAStallJustBeforeLengthensTheWaitForALostPacket(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		before history.Stall
		lost   bool
		until  time.Duration
	}{
		"just before":         {history.Stall{From: 16 * s, To: 20*s - 1}, true, 38 * s},
		"a while before":      {history.Stall{From: 10 * s, To: 14 * s}, true, 28 * s},
		"and nothing is lost": {history.Stall{From: 16 * s, To: 20*s - 1}, false, 25 * s},
	} {
		for _, until := range []time.Duration{c.until, c.until + s} {
			l := newLoss()
			if l.tries(20); c.lost {
				l.suffers("kill-front", 19, 21, "front1")
			}
			l.client.Ended, l.client.Stalls = time.Time{}, []history.Stall{c.before, {From: 20 * s, To: until}}
			var found tally
			if l.checkStalls(l.client, &found); (len(found) > 0) != (until > c.until) {
				t.Errorf("%s, and it waited until %v: found %v", name, until, found)
			}
		}
	}
}

// Its gateway dies at 10 s, and it waits until it is reset.
func TestADeathExcusesNoStallThatCameBeforeIt(t *testing.T) {
	for from, broken := range map[time.Duration]bool{4 * time.Second: true, 5 * time.Second: false, 20 * time.Second: false} {
		l := newLoss()
		l.deaths = []death{l.death}
		l.client.Stalls = []history.Stall{{From: from, To: sinceEpoch(l.client.Ended)}}
		var found tally
		if l.checkStalls(l.client, &found); (len(found) > 0) != broken {
			t.Errorf("it waited from %v: found %v", from, found)
		}
	}
}

func TestASourceIsSilentBetweenASnapshotAndItsDecision(t *testing.T) {
	for name, c := range map[string]struct {
		gateway uint16
		seconds int
		broken  bool
	}{"meanwhile": {1, 21, true}, "before": {1, 19, false}, "after": {1, 23, false}, "the target": {2, 21, false}} {
		l := newLoss()
		l.silences = []silence{{"gw1", 20 * time.Second, 22 * time.Second, []capture.Flow{flow}}}
		l.sends(c.gateway, c.seconds, capture.ACK)
		var found tally
		if l.checkSilences(&found); (len(found) > 0) != c.broken {
			t.Errorf("%s: found %v", name, found)
		}
	}
}
