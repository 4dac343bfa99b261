package admin

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
)

// An Overview is all that 'relay status' shows.
type Overview struct {
	Status
	Fronts    []FrontStatus    `json:"fronts"`
	Listeners []ListenerStatus `json:"listeners,omitempty"` // of relay-edge
	// Problems are those of the fleet as a whole, each with its remedy.
	Problems []string    `json:"problems,omitempty"`
	Roll     *RollStatus `json:"roll,omitempty"` // if one has not ended
}

// FrontStatus is what the store and a front's daemon say of it.
type FrontStatus struct {
	Name         string     `json:"name"`
	Addr         netip.Addr `json:"addr"`
	Zone         string     `json:"zone,omitempty"`
	State        string     `json:"state"` // a fleet.Mode; "standby"; or "down" if its daemon does not answer
	Announcement string     `json:"announcement,omitempty"`
	Trouble      string     `json:"trouble,omitempty"`
}

// RollStatus is how far a roll has come.
type RollStatus struct {
	RunBy    string                `json:"run_by,omitempty"` // empty if it stopped, but not if it was killed
	Gateways int                   `json:"gateways"`
	Patched  int                   `json:"patched"`
	Out      map[string]fleet.Step `json:"out"`
	Lost     bool                  `json:"lost,omitempty"` // by the store, so nothing else is known
}

// Overview asks every gateway and every front.
func (c *Client) Overview(ctx context.Context) (o Overview, err error) {
	m, err := c.Members(ctx)
	if err != nil {
		return o, err
	}
	patience, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	if err := store.Retry(patience, func() (err error) { o.Roll, err = c.roll(patience); return err }); err != nil {
		return o, err
	}

	if err := store.Retry(patience, func() (err error) { o.Problems, err = c.problems(patience, m); return err }); err != nil {
		return o, err
	}

	if err := insist(ctx, reachTimeout/2, c.store.TryWrite); err != nil {
		o.Problems = append(o.Problems, fmt.Sprintf("Nothing can be drained, undrained or failed over, since a write failed: %v.", err))
	}

	o.Fronts = make([]FrontStatus, len(m.Fronts))
	var asking sync.WaitGroup
	for i, f := range m.Fronts {
		asking.Go(func() {
			asked := time.Now()
			s, _ := c.AskFront(ctx, f)
			o.Fronts[i] = frontStatus(f, s)
			o.Fronts[i].Trouble = troubles(o.Fronts[i].Trouble, clockTrouble(s.GetClockNs(), asked))
		})
	}
	o.Status = c.statusOf(ctx, m)
	o.Listeners = c.listeners(ctx, o.Gateways)
	asking.Wait()
	slices.SortStableFunc(o.Fronts, func(a, b FrontStatus) int { return shorterFirst(a.Name, b.Name) })
	return o, nil
}

func frontStatus(f fleet.Front, said *wire.FrontStatus) FrontStatus {
	s := FrontStatus{Name: f.Name, Addr: f.Addr, Zone: f.Zone, State: string(f.Mode)}
	if said == nil {
		if s.State = "down"; f.Mode != fleet.Drained {
			s.Trouble = "its daemon does not answer; if the host is up it still steers, and drains wait for it"
		}
		return s
	}
	announced := routing.Announcement(said.Announcement)
	switch s.Announcement = announced.String(); {
	case f.Mode != fleet.Serving:
	case announced == routing.Standby:
		s.State, s.Trouble = "standby", said.Trouble
	case !said.HasStore:
		s.Trouble = "it cannot reach the store, so drains wait for it"
	case announced != routing.Preferred:
		s.Trouble = "it is not announced until it has its table, and every gate accepts it"
	case said.UnheardGates > 0:
		s.Trouble = fmt.Sprintf("it cannot reach %d of %d gateways", said.UnheardGates, said.Gates)
	}
	return s
}

func (c *Client) roll(ctx context.Context) (*RollStatus, error) {
	r, err := c.store.Roll(ctx)
	if err != nil {
		return nil, err
	}
	lock, err := c.store.RollLock(ctx)
	if err != nil || len(r.Gateways) == 0 && !lock.Lost {
		return nil, err
	}
	out := r.Out()
	return &RollStatus{RunBy: lock.Holder.Who, Gateways: len(r.Gateways), Patched: len(r.Turns) - len(out), Out: out, Lost: lock.Lost}, nil
}
