package roll

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

// A Result is what came of a roll.
type Result struct {
	Patched    []string          `json:"patched"`    // also before it was resumed
	Left       []string          `json:"left"`       // all the others
	Failed     map[string]string `json:"failed"`     // those of them that stopped the roll, and why
	Skipped    map[string]string `json:"skipped"`    // those of them that were not serving, and why
	Moved      int               `json:"moved"`      // connections, by this run's drains
	Refilled   int               `json:"refilled"`   // connections that moved at its end, to the gateways that it left empty
	Evicted    int               `json:"evicted"`    // connections
	Handshakes int               `json:"handshakes"` // that its drains gave up
	Aborted    int               `json:"aborted"`    // handoffs
	Seconds    float64           `json:"seconds"`
}

// choose returns the hosts that the operator means.
func (r *roll) choose(members fleet.Members) (chosen []string, err error) {
	for _, name := range slices.Concat(r.Names, r.Except) {
		if _, err := admin.RolesOf(members, name); err != nil {
			return nil, err
		}
	}
	for _, g := range members.Gateways {
		if r.Only != "fronts" {
			chosen = append(chosen, g.Name)
		}
	}
	for _, f := range onlyFronts(&members) {
		if r.Only != "gateways" {
			chosen = append(chosen, f.Name)
		}
	}
	chosen = slices.DeleteFunc(chosen, func(name string) bool {
		return len(r.Names) > 0 && !slices.Contains(r.Names, name) || slices.Contains(r.Except, name)
	})
	if len(chosen) == 0 {
		return nil, errors.New("that leaves nothing to roll")
	}
	// A turn, its lockout and the plan's reserves all go by name.
	for _, name := range chosen {
		if roles, _ := admin.RolesOf(members, name); roles.Gateway && roles.Front && roles.GatewayName != roles.FrontName {
			return nil, fmt.Errorf("the gateway %s and the front %s are one host, %v, and a roll needs them to have one name; leave both out with --except, and use 'relay drain' for that host",
				roles.GatewayName, roles.FrontName, roles.Addr)
		} else if roles.Front && roles.FrontAddr != roles.Addr {
			return nil, fmt.Errorf("%s is a gateway at %v and a front at %v, and a roll cannot tell whether those are one host; leave it out with --except, or rename the front",
				name, roles.Addr, roles.FrontAddr)
		}
	}
	return chosen, nil
}

// beginOrResume never resumes by accident, since it would skip gateways that a new hook has not patched.
func (r *roll) beginOrResume(ctx context.Context, chosen []string) error {
	last := r.record.snapshot()
	removed := func(name string) bool { return !addrOf(r.members.Load(), name).IsValid() }
	last.Gateways = slices.DeleteFunc(slices.Clone(last.Gateways), removed)
	switch {
	case len(last.Gateways) == 0 && r.Resume && last.AfterLoss:
		return errors.New("the store has lost which hosts that roll was for; name them again, without --resume")
	case len(last.Gateways) == 0 && r.Resume:
		return errors.New("there is no roll to resume")
	case len(last.Gateways) == 0:
		if err := r.record.end(ctx); err != nil { // a save that was cut short may have left turns
			return err
		}
		return r.record.set(ctx, r.Hook, chosen, last.AfterLoss)
	case !r.Resume && (last.Hook != r.Hook || !slices.Equal(last.Gateways, chosen)):
		return fmt.Errorf("a roll of %s with the hook %q is unfinished; carry it on with --resume, or forget it with 'relay roll --abandon'",
			admin.Abridge(last.Gateways), last.Hook)
	case slices.ContainsFunc(last.Gateways, func(name string) bool {
		return !slices.Contains(chosen, name) && last.Turns[name].Step != fleet.Patched
	}):
		return fmt.Errorf("the unfinished roll, of %s, has hosts that --only leaves out; resume it without that, or forget it with 'relay roll --abandon'",
			admin.Abridge(last.Gateways))
	}
	r.Say("resuming the roll that was left unfinished")
	return r.record.set(ctx, r.Hook, last.Gateways, last.AfterLoss)
}

// conclude keeps the record unless every gateway has been patched or skipped.
func (r *roll) conclude(ctx context.Context) error {
	record := r.record.snapshot()
	for _, name := range record.Gateways {
		if record.Turns[name].Step == fleet.Patched {
			r.result.Patched = append(r.result.Patched, name)
		} else {
			r.result.Left = append(r.result.Left, name)
		}
	}
	const again = "run it again to resume, or forget it with 'relay roll --abandon'"
	if ctx.Err() != nil {
		return fmt.Errorf("%w; %s", context.Cause(ctx), again)
	} else if r.running.Err() != nil && len(r.result.Left) > 0 {
		return fmt.Errorf("the roll stopped because %w; %s", context.Cause(r.running), again)
	}
	serving, absent := r.plan.Waiting()
	if len(serving) > 0 {
		return fmt.Errorf("%s cannot go out without breaking the reserve, or taking the last front; bring others back, or lower --reserve, and %s",
			admin.Abridge(serving), again)
	}
	if err := r.refill(ctx); err != nil {
		return fmt.Errorf("the last gateways to be patched could not be filled: %w; %s", err, again)
	}
	for _, name := range absent {
		r.result.Skipped[name] = fmt.Sprint(r.unfit(name))
	}
	if err := r.record.end(ctx); err != nil || len(absent) == 0 {
		return err
	}
	return fmt.Errorf("these were not serving, and so were not patched: %s; once they are, roll them by name",
		admin.Abridge(slices.Sorted(maps.Keys(r.result.Skipped))))
}

// refill is for the last gateways to be patched. The others took the connections of a later one.
func (r *roll) refill(ctx context.Context) error {
	var last admin.Progress
	err := r.fleet.Refill(ctx, r.result.Patched, func(p admin.Progress) { last = p })
	if r.result.Refilled = last.Moved; last.Moved > 0 {
		r.Say(fmt.Sprintf("moved %d connections to the gateways that were left empty", last.Moved))
	}
	if last.Handshakes > 0 {
		r.Say(fmt.Sprintf("%d handshakes are unfinished, and each will follow its bucket if it finishes", last.Handshakes))
	}
	for _, why := range last.PassedOver {
		r.Say("the refill left out " + why + "; a patched gateway may stay empty until that is back and you run 'relay rebalance'")
	}
	return err
}
