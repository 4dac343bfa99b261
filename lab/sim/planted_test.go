package sim

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// plantedSchedules is how soon a planted bug must be caught.
const plantedSchedules = 2000

// Each bug must break the very promise that it is a bug for, in a schedule that is otherwise clean.
func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range []struct {
		name   string
		plant  plant
		breaks Promise
	}{
		{"no fence on the source", plant{action: noFence}, OneSender},
		{"no fence on the target", plant{action: noDormancy}, OneSender},
		{"a fence that lets bytes in after the snapshot", plant{action: leakyFence}, ExactlyOnce},
		{"no epoch check in a front", plant{claims: lastClaimWins}, Settles},
		{"no epoch check in a gateway", plant{event: inheritAnyEpoch}, Settles},
		{"activation before the commit", plant{action: activateOnVoting}, OneSender},
		{"resuming after the commit", plant{action: resumeInsteadOfRelease}, OneServer},
		{"reopening the gate after the commit", plant{action: reopenAfterCommit}, OneSender},
		{"early removal of a bucket's forwarding", plant{action: noBucketForwarding}, Forwarding},
		{"early removal of a straggler's forwarding", plant{action: noFlowForwarding}, NoReset},
		{"SYN-ACKs that go unnoticed", plant{event: ignoreHandshakes}, NoReset},
		{"a successor that asks nobody for stragglers", plant{event: noHolders}, NoReset},
		{"a successor that resets before it has heard", plant{action: noQuiet}, NoReset},
		{"a drain that does not wait for its claims", plant{event: ackAtOnce, muteFronts: true}, SafeDrain},
	} {
		t.Run(bug.name, func(t *testing.T) {
			for seed := uint64(1); seed <= plantedSchedules; seed++ {
				if _, v := Run(Options{Seed: seed, plant: bug.plant}); v != nil && v.Promise == bug.breaks {
					if _, unplanted := Run(Options{Seed: seed}); unplanted != nil {
						t.Fatalf("seed %d fails without the bug: %v", seed, unplanted)
					}
					t.Logf("seed %d: %v", seed, v)
					return
				}
			}
			t.Errorf("%d schedules did not break %q", plantedSchedules, bug.breaks)
		})
	}
}

// noFence leaves the source's gate open until the commit is acknowledged.
func noFence(_ *agent, action handoff.Action) handoff.Action {
	if set, ok := action.(handoff.SetPhase); ok && (set.Phase == steering.Frozen || set.Phase == steering.Committed) {
		return nil
	}
	return action
}

func noDormancy(_ *agent, action handoff.Action) handoff.Action {
	if set, ok := action.(handoff.SetRecord); ok && set.Record.Phase == steering.Dormant {
		return handoff.SetRecord{Slot: set.Slot, Record: steering.Record{Phase: steering.Active, ID: set.Record.ID, Peer: set.Record.Peer}}
	}
	return action
}

// leakyFence closes the gate only at the commit.
func leakyFence(_ *agent, action handoff.Action) handoff.Action {
	if set, ok := action.(handoff.SetPhase); ok && set.Phase == steering.Frozen {
		return handoff.SetPhase{Slot: set.Slot, Phase: steering.Aborted}
	}
	return action
}

func lastClaimWins(f *front, h steering.Holdings) steering.Holdings {
	h.Claims = slices.Clone(h.Claims)
	for i, c := range h.Claims {
		h.Claims[i].Epoch = max(c.Epoch, f.table[c.Bucket].epoch+1)
	}
	return h
}

// inheritAnyEpoch takes a bucket back on the word of a stored claim that has been beaten.
func inheritAnyEpoch(a *agent, ev handoff.Event) handoff.Event {
	in, ok := ev.(handoff.Inherit)
	if !ok {
		return ev
	}
	in.Claims = slices.Clone(in.Claims)
	for i, c := range in.Claims {
		if route := a.gate.buckets[c.Bucket]; route.Kind == steering.Forward {
			in.Claims[i].Epoch = max(c.Epoch, route.Epoch+1)
		}
	}
	return in
}

func activateOnVoting(a *agent, action handoff.Action) handoff.Action {
	if m, ok := action.(handoff.Message); ok {
		if _, voting := m.Body.(handoff.Vote); voting {
			a.step(handoff.Message{From: m.To, To: m.From, ID: m.ID, Body: handoff.Decision{Commit: true}})
			a.later(5*ms, func() { a.send(m) })
			return nil
		}
	}
	return action
}

func resumeInsteadOfRelease(a *agent, action handoff.Action) handoff.Action {
	release, ok := action.(handoff.Release)
	if !ok || !a.attempt(uint64(release.Handoff)).committed {
		return action
	}
	resume := handoff.Resume{Handoff: release.Handoff}
	for _, loan := range release.Loans {
		resume.Verdicts = append(resume.Verdicts, handoff.Verdict{Loan: loan})
	}
	return resume
}

// reopenAfterCommit aborts a handoff that is already committed.
func reopenAfterCommit(a *agent, action handoff.Action) handoff.Action {
	if release, ok := action.(handoff.Release); ok {
		for slot, r := range a.gate.records {
			if handoff.ID(r.ID) == release.Handoff && r.Phase == steering.Committed {
				return handoff.SetPhase{Slot: slot, Phase: steering.Aborted}
			}
		}
	}
	return action
}

func noBucketForwarding(_ *agent, action handoff.Action) handoff.Action {
	if set, ok := action.(handoff.SetBucket); ok && set.Route.Kind == steering.Forward {
		return handoff.SetBucket{Bucket: set.Bucket}
	}
	return action
}

func noFlowForwarding(_ *agent, action handoff.Action) handoff.Action {
	if set, ok := action.(handoff.SetFlow); ok && set.Route.Kind == steering.Forward {
		return handoff.SetFlow{Flow: set.Flow}
	}
	return action
}

func ignoreHandshakes(_ *agent, ev handoff.Event) handoff.Event {
	if _, ok := ev.(handoff.Handshake); ok {
		return handoff.Tick{}
	}
	return ev
}

func noHolders(_ *agent, ev handoff.Event) handoff.Event {
	if holders, ok := ev.(handoff.Holders); ok {
		for b := range holders.Of {
			holders.Of[b] = nil
		}
	}
	return ev
}

func noQuiet(_ *agent, action handoff.Action) handoff.Action {
	if set, ok := action.(handoff.SetBucket); ok {
		set.Route.Quiet = false
		return set
	}
	return action
}

// ackAtOnce has a source believe that its target's claims are stored as soon as it commits.
func ackAtOnce(a *agent, ev handoff.Event) handoff.Event {
	if m, ok := ev.(handoff.Message); ok {
		if _, voted := m.Body.(handoff.Vote); voted {
			a.post(handoff.Message{From: m.From, To: m.To, ID: m.ID, Body: handoff.Ack{}})
		}
	}
	return ev
}
