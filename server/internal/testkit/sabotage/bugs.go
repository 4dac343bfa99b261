package sabotage

import (
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// BugVariable is the environment variable that names the bug to plant.
const BugVariable = "RELAY_PLANTED_BUG"

// The bugs.
const (
	// NoFence leaves the source's gate open from the snapshot to the commit.
	NoFence = "no-fence"
	// SlowNoFence is that, with snapshots that take 20 ms more to arrive. It shows with no fault.
	SlowNoFence = "slow-no-fence"
	// NoFreeze only leaves the fence out. The gate goes on holding, and no handoff takes longer.
	NoFreeze = "no-freeze"
	// NoEpochCheck has a front believe whichever claim it applied last. Skew
	// seldom puts a stale one last, so each gateway's first claims keep coming again.
	NoEpochCheck = "no-epoch-check"
	// EarlyActivation has a target activate as it votes. That is harmless unless
	// the source then aborts, so one in four of its votes for connections is lost as well.
	EarlyActivation = "early-activation"
	// LateResumption has a source open its gate and resume its sockets after the commit.
	LateResumption = "late-resumption"
	// NoForwarding removes a bucket's route from the source as soon as the handoff is over.
	NoForwarding = "no-forwarding"
	// StuckBucket has a target wait 15 s before it activates its first connections.
	StuckBucket = "stuck-bucket"
	// NoGrace has the fronts declare a gateway dead as soon as it is unheard.
	NoGrace = "no-grace"
)

var planted = os.Getenv(BugVariable)

// An AgentBug changes what an agent does. It belongs to the agent's loop.
type AgentBug struct {
	committed steering.Slot
	adopting  map[handoff.ID]bool
	votes     int // for connections
	stuck     bool
}

// Twist returns what to do in place of an action, and what to make believe has happened.
func (b *AgentBug) Twist(action handoff.Action) ([]handoff.Action, []handoff.Event) {
	switch a := action.(type) {
	case handoff.SetPhase:
		if a.Phase == steering.Committed {
			b.committed = a.Slot
		} else if a.Phase == steering.Frozen && (planted == NoFence || planted == SlowNoFence) {
			action = handoff.SetPhase{Slot: a.Slot, Phase: steering.Active} // as open as Aborted, after which a source may send
		} else if a.Phase == steering.Frozen && planted == NoFreeze {
			return nil, nil
		} else if a.Phase == steering.Active && planted == StuckBucket && len(b.adopting) > 0 && !b.stuck {
			b.stuck = true
			time.Sleep(15 * time.Second)
		}
	case handoff.SetBucket:
		if a.Route.Kind == steering.Forward && planted == NoForwarding {
			action = handoff.SetBucket{Bucket: a.Bucket}
		}
	case handoff.Release:
		if a.Discard && planted == LateResumption {
			return b.resume(a), nil
		}
	case handoff.Adopt:
		if b.adopting == nil {
			b.adopting = map[handoff.ID]bool{}
		}
		b.adopting[a.Handoff] = true
	case handoff.Message:
		if _, voting := a.Body.(handoff.Vote); voting && planted == EarlyActivation {
			return b.activate(a)
		} else if _, preparing := a.Body.(handoff.Prepare); preparing && planted == SlowNoFence {
			time.Sleep(20 * time.Millisecond)
		}
	}
	return []handoff.Action{action}, nil
}

func (b *AgentBug) resume(release handoff.Release) []handoff.Action {
	resume := handoff.Resume{Handoff: release.Handoff}
	for _, loan := range release.Loans {
		resume.Verdicts = append(resume.Verdicts, handoff.Verdict{Loan: loan})
	}
	return []handoff.Action{handoff.SetPhase{Slot: b.committed, Phase: steering.Aborted}, resume}
}

func (b *AgentBug) activate(vote handoff.Message) (actions []handoff.Action, _ []handoff.Event) {
	if b.adopting[vote.ID] {
		b.votes++
	}
	if !b.adopting[vote.ID] || b.votes%4 != 0 {
		actions = append(actions, vote)
	}
	return actions, []handoff.Event{handoff.Message{From: vote.To, To: vote.From, ID: vote.ID, Body: handoff.Decision{Commit: true}}}
}

// firstHoldings belongs to whoever has the front's table.
var firstHoldings []steering.Holdings

// Merge is [steering.Merge], as a front with the planted bug does it.
func Merge(t steering.Table, h steering.Holdings) {
	if planted != NoEpochCheck {
		steering.Merge(t, h)
		return
	}
	if !slices.ContainsFunc(firstHoldings, func(first steering.Holdings) bool { return first.Owner.Addr == h.Owner.Addr }) {
		firstHoldings = append(firstHoldings, h)
	}
	for _, h := range append([]steering.Holdings{h}, firstHoldings...) {
		for _, c := range h.Claims {
			t.Steer(c.Bucket, h.Owner.Addr, c.Epoch)
		}
	}
}

// Owners is what a front tells a drain. With the planted bug it denies all, or no drain would end, and no client come to harm.
func Owners(t steering.Table, buckets uint32) map[netip.Addr]bool {
	if planted == NoEpochCheck {
		return nil
	}
	return steering.Owners(t, buckets)
}

// NewDetector stands in for [failover.NewDetector] on a front.
func NewDetector(grace time.Duration) *failover.Detector {
	if planted == NoGrace {
		grace = 0
	}
	return failover.NewDetector(grace)
}
