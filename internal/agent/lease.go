package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/handoff"
	"github.com/tidewater/relay/internal/steering"
)

const prodInterval = 50 * time.Millisecond

// tendLease prods the gate, which renews its lease by itself, and watches the outcome.
func (a *agent) tendLease(ctx context.Context) {
	tick := time.NewTicker(prodInterval)
	defer tick.Stop()
	for leased := false; ; {
		a.gate.Prod()
		if a.gate.Leased() != leased {
			if leased = !leased; leased {
				a.Log.Info("the gate has a lease")
			} else {
				a.Log.Warn("the gate's lease has lapsed, so it sends nothing until a front renews it")
			}
			a.loop.do(a.loop.reviewAdmission)
			a.keeper.wake()
		}
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
	}
}

const (
	notJoined = "it has not reached the store yet"
	noLease   = "it has no lease, since no front answers it"
)

// reviewAdmission tells the Node whether to take buckets.
func (l *loop) reviewAdmission() {
	var closed string
	switch mode := l.keeper.mode(); {
	case mode == "":
		closed = notJoined
	case mode != fleet.Serving:
		closed = "it is " + string(mode)
	case !l.gate.Leased():
		closed = noLease
	}
	admission, members := handoff.Admission{Closed: closed, Draining: l.keeper.mode() == fleet.Draining}, l.memo().Members
	for _, g := range members.Gateways {
		if g.Incarnation == fleet.Missing {
			admission.Missing = append(admission.Missing, g.Addr)
		}
	}
	l.step(admission)
}

var errReborn = errors.New("the gateway has a new incarnation")

// reincarnate wipes a gateway that the fleet took for dead, as a reboot would.
// The gate is retired, so nothing of this is heard outside, and an agent that
// finds it so starts here again.
func (a *agent) reincarnate() error {
	a.Log.Warn("the fleet took this gateway for dead, so it drops its connections and starts again", "incarnation", a.self.Incarnation)
	// Routes go first, so that no packet arrives to make another socket.
	err := a.gate.Clear()
	if err == nil {
		err = a.destroySockets()
	}
	if err == nil {
		err = a.gate.Reincarnate()
	}
	if err != nil {
		return fmt.Errorf("start again after being taken for dead: %w", err)
	}
	return errReborn
}

// destroySockets looks again until it finds none, since a listing can miss a
// socket while others come and go.
func (a *agent) destroySockets() error {
	for range 10 {
		sockets, err := a.kernel.List()
		if err != nil {
			return err
		}
		found := false
		for _, s := range sockets {
			if a.layout.Steers(steering.NewFlow(s.Remote, s.Local)) {
				found, err = true, errors.Join(err, a.kernel.Destroy(s.Local, s.Remote))
			}
		}
		if err != nil || !found {
			return err
		}
	}
	return errors.New("sockets on the VIPs keep appearing")
}
