package drain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	// probePatience is how long a peer has that is busy, restarting, or between two members of the store.
	probePatience = 6 * time.Second
	// checkPatience outlasts the time that a peer's worker has to answer a poll.
	checkPatience = time.Second
	// probeGrace is how long to wait for the others once one has answered, and longGrace if that one is a poor choice.
	probeGrace, longGrace = 100 * time.Millisecond, time.Second
)

var (
	errNowhere    = errors.New("there is nowhere to go")
	errNowhereYet = fmt.Errorf("%w", errNowhere) // but for a gateway that may come back
)

// awaitTargets fails if there is nowhere to go. A gateway that has come back serves
// its clients before the store knows, so one that is down is given a moment. So is one whose lease has lapsed.
func (op *Operation) awaitTargets(ctx context.Context) error {
	for begun := time.Now(); ; sleep(ctx, 100*time.Millisecond) {
		_, err := op.targets(ctx)
		if errors.Is(err, errUnserved) {
			return nil
		}
		if !errors.Is(err, errNowhereYet) || ctx.Err() != nil || time.Since(begun) > probePatience {
			return err
		}
	}
}

// givesUpOnTargets reports whether a drain that has nowhere to go should stop. A target that is
// up and does not answer may only be busy with what it was given, so it gets as long as anything else.
func (op *Operation) givesUpOnTargets(why error, watch *watchdog) bool {
	if watch.idle() <= 3*time.Second || op.hopesForTarget() {
		return false
	}
	up, _ := op.candidates(op.gateway.Known())
	return len(up) == 0 || !errors.Is(why, errNowhereYet) || watch.idle() > stallTimeout
}

// targets returns the gateways that had best take buckets now.
func (op *Operation) targets(ctx context.Context) ([]placement.Target, error) {
	found, err := op.survey(ctx)
	if err != nil {
		return nil, err
	}
	best, rest := op.record.Choose(found.targets)
	op.asked = len(found.candidates)
	op.foundNone, op.partial = len(best) == 0, map[steering.Peer]reason.Reason{}
	for _, t := range best {
		if t.Partial() {
			op.partial[t.Peer] = about(found.gateway(t), t.Trouble)
		}
	}
	if op.passOver(found.passedOver(rest)); len(best) > 0 {
		return best, nil
	} else if len(found.partial) > 0 {
		return nil, unserved(found.partial)
	}
	return nil, fmt.Errorf("%w; %s", nowhere(append(found.unfit, found.notServing...)), op.remedyForNowhere())
}

// A survey is what the other gateways have said.
type survey struct {
	candidates                 []fleet.Gateway
	targets                    []placement.Target
	unfit, partial, notServing []reason.Reason // why each of the rest is no target
}

func (op *Operation) survey(ctx context.Context) (s survey, err error) {
	if ahead := op.surveyed; ahead != nil {
		op.surveyed = nil
		return *ahead, nil
	} else if op.deadline > 0 && !op.foundNone {
		return op.ask(ctx, op.gateway.Known()), nil
	}
	var others []fleet.Gateway
	if err := op.waitWhile(slowStore, func() (err error) { others, err = op.gateway.Others(ctx); return err }); err != nil {
		return s, err
	}
	if s = op.ask(ctx, others); len(s.targets) > 0 || len(s.unfit) == 0 {
		return s, nil
	}
	// Those may have taken seconds to fail, and another begun to serve meanwhile.
	isNew := func(g fleet.Gateway) bool {
		return g.TakesBuckets() && !slices.ContainsFunc(others, func(was fleet.Gateway) bool { return was.Peer == g.Peer && was.TakesBuckets() })
	}
	if now := op.gateway.Known(); slices.ContainsFunc(now, isNew) {
		s = op.ask(ctx, now)
	}
	return s, nil
}

func (op *Operation) ask(ctx context.Context, others []fleet.Gateway) (s survey) {
	s.candidates, s.notServing = op.candidates(others)
	if proven, enough := op.askProven(ctx, s); enough {
		return proven
	}
	sharers := op.narrow(&s, others)
	return op.askCandidates(ctx, s, sharers)
}

func (op *Operation) askCandidates(ctx context.Context, s survey, sharers map[netip.Addr]int) survey {
	s.targets, s.unfit = op.probe(ctx, s.candidates)
	for i, t := range s.targets {
		s.targets[i].Sharers = sharers[t.Peer.Addr]
	}
	s.partial = op.dropPartial(&s)
	return s
}

// askOne gives a gateway one short look, and returns nil unless it is well.
func (op *Operation) askOne(ctx context.Context, g fleet.Gateway) *survey {
	ctx, cancel := context.WithTimeout(ctx, longGrace/2)
	defer cancel()
	if s := op.askCandidates(ctx, survey{candidates: []fleet.Gateway{g}}, nil); len(s.targets) == 1 && op.record.Rank(s.targets[0]) == 0 {
		return &s
	}
	return nil
}

// askProven asks only the targets that the last round has proved, and reports whether most of them
// are still well. They may have failed together since, so they get one short look.
func (op *Operation) askProven(ctx context.Context, s survey) (_ survey, enough bool) {
	sharers := map[netip.Addr]int{}
	proven, kept := op.proven, []fleet.Gateway{}
	op.proven = nil
	for _, t := range proven {
		if i := slices.IndexFunc(s.candidates, func(g fleet.Gateway) bool { return g.Peer == t.Peer }); i >= 0 {
			kept, sharers[t.Peer.Addr] = append(kept, s.candidates[i]), t.Sharers
		}
	}
	if len(proven) == 0 || len(kept) < len(proven) {
		return s, false
	}
	ctx, cancel := context.WithTimeout(ctx, longGrace)
	defer cancel()
	s.candidates = kept
	s = op.askCandidates(ctx, s, sharers)
	well := slices.DeleteFunc(slices.Clone(s.targets), func(t placement.Target) bool { return op.record.Rank(t) > 0 })
	return s, 4*len(well) >= 3*len(proven)
}

// narrow leaves a few candidates, and says how many sources will use each. Drains share the fleet out
// among themselves, and leave out targets that have failed them. A move, and a drain that has few others, takes some at random.
func (op *Operation) narrow(s *survey, others []fleet.Gateway) (sharers map[netip.Addr]int) {
	failed := func(g fleet.Gateway) bool { return op.record[g.Peer] > 0 } // one that was warned since is no candidate
	sound := slices.DeleteFunc(slices.Clone(s.candidates), failed)
	if !op.isDrain || len(op.to) > 0 || op.foundNone || len(sound) < min(len(s.candidates), placement.MaxTargets) {
		s.candidates = s.candidates[:min(len(s.candidates), placement.MaxTargets)]
		return nil
	}
	s.candidates = sound // many drains that chose at random now would all fill the same few light targets
	var addrs []netip.Addr
	for _, g := range s.candidates {
		addrs = append(addrs, g.Addr)
	}
	sharers = placement.Share(op.self, op.sources(others), addrs)
	s.candidates = slices.DeleteFunc(s.candidates, func(g fleet.Gateway) bool { return sharers[g.Addr] == 0 })
	return sharers
}

// sources returns the gateways that are being drained, this one included.
func (op *Operation) sources(others []fleet.Gateway) []netip.Addr {
	sources := []netip.Addr{op.self}
	for _, g := range others {
		if !g.Down() && (g.Mode == fleet.Draining || g.Mode == fleet.Serving && slices.Contains(op.with, g.Name)) {
			sources = append(sources, g.Addr)
		}
	}
	return sources
}

// passedOver says why each gateway that was asked gets nothing, given those targets that were not chosen.
func (s survey) passedOver(rest []placement.Target) []reason.Reason {
	reasons := slices.Clone(s.unfit)
	for _, t := range rest {
		reasons = append(reasons, about(s.gateway(t), t.Objection()))
	}
	return append(reasons, s.partial...)
}

func (s survey) gateway(t placement.Target) fleet.Gateway {
	return s.candidates[slices.IndexFunc(s.candidates, func(g fleet.Gateway) bool { return g.Peer == t.Peer })]
}

// mayUse goes by the targets that it was given. But a roll's are only its first choice, and a deadline leaves it no time for a second try.
func (op *Operation) mayUse(g fleet.Gateway) bool {
	return len(op.to) == 0 || slices.Contains(op.to, g.Name) || op.deadline > 0 && !op.goingDown.Load() && op.wasLetDown()
}

func (op *Operation) wasLetDown() bool { return op.foundNone || len(op.record) > 0 }

// candidates picks the gateways to ask, and says why others are not worth asking.
func (op *Operation) candidates(others []fleet.Gateway) (candidates []fleet.Gateway, notServing []reason.Reason) {
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for _, g := range others {
		switch {
		case !op.mayUse(g):
		case slices.Contains(op.with, g.Name):
			notServing = append(notServing, reason.NotServing.Because(g.Name+": it is being drained too"))
		case g.TakesBuckets():
			candidates = append(candidates, g)
		case !g.Down() && g.Mode != fleet.Serving:
			notServing = append(notServing, reason.NotServing.Becausef("%s: it is %s", g.Name, g.Mode))
		default:
			notServing = append(notServing, reason.Unreachable.Because(g.Name+": it is down"))
		}
	}
	return candidates, notServing
}

func summary(reasons []reason.Reason) string {
	var texts []string
	for _, why := range reasons[:min(len(reasons), 5)] {
		texts = append(texts, why.Text)
	}
	return strings.Join(texts, "; ")
}

func nowhere(reasons []reason.Reason) error {
	err := errNowhere
	if slices.ContainsFunc(reasons, func(why reason.Reason) bool { return why.Code == reason.Unreachable || why.Code == reason.NoLease }) {
		err = errNowhereYet
	}
	return fmt.Errorf("%w (%s)", err, cmp.Or(summary(reasons), "there is no other gateway"))
}

func (op *Operation) remedyForNowhere() string {
	if len(op.to) > 0 {
		return "choose other targets, or bring one back with 'relay undrain'"
	}
	return "add a gateway, or bring one back with 'relay undrain'"
}

// probe asks all the gateways at once, and says why each of those that it leaves out is.
func (op *Operation) probe(ctx context.Context, gateways []fleet.Gateway) (targets []placement.Target, unfit []reason.Reason) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	soon, enough := context.WithCancel(ctx)
	defer enough()
	grace := probeGrace
	if op.isDry || len(gateways) > placement.MaxTargets { // many drains are dialling at once, and their shares count on all of these
		grace = longGrace
	}
	found, errs := make([]placement.Target, len(gateways)), make([]error, len(gateways))
	var probing sync.WaitGroup
	for i, g := range gateways {
		probing.Go(func() {
			if found[i], errs[i] = op.probeOne(soon, g); found[i].Checking {
				found[i] = op.awaitWorkers(ctx, g, found[i])
			}
			if errs[i] == nil && op.record.Rank(found[i]) == 0 {
				time.AfterFunc(grace, enough)
			} else if errs[i] == nil {
				time.AfterFunc(longGrace, enough)
			}
		})
	}
	probing.Wait()
	for i, g := range gateways {
		if errs[i] == nil {
			targets = append(targets, found[i])
		} else {
			unfit = append(unfit, about(g, errs[i]))
		}
	}
	return targets, unfit
}

// awaitWorkers gives the workers of a gateway that has answered the time to show whether they are hung.
// Each probe polls some anew, so a busy gateway may always be checking. Its last answer stands.
func (op *Operation) awaitWorkers(ctx context.Context, g fleet.Gateway, last placement.Target) placement.Target {
	for begun := time.Now(); last.Checking && time.Since(begun) < checkPatience; {
		sleep(ctx, 10*time.Millisecond)
		t, err := op.gateway.Probe(ctx, g)
		if err != nil {
			break
		}
		last = t
	}
	return last
}

// probeOne asks again while the trouble is of a kind that passes.
func (op *Operation) probeOne(ctx context.Context, g fleet.Gateway) (placement.Target, error) {
	var trouble error = reason.Timeout.Because("it did not answer in time; it may be busy, or unable to reach the store")
	for ; ctx.Err() == nil; sleep(ctx, 100*time.Millisecond) {
		target, err := op.gateway.Probe(ctx, g)
		// The other end may notice the deadline before ctx does.
		if deadline, _ := ctx.Deadline(); err != nil && (ctx.Err() != nil || time.Now().After(deadline)) {
			<-ctx.Done() // so that the caller, too, knows that this try was cut short, and says nothing
			break
		}
		if code := reason.Of(err); code != reason.Starting && code != reason.Unreachable && code != reason.NoStore {
			return target, err
		}
		trouble = err
	}
	return placement.Target{}, trouble
}

func about(g fleet.Gateway, err error) reason.Reason {
	return reason.Other.For(fmt.Errorf("%s: %w", g.Name, err))
}
