package front

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

const noteOrphansFor = 10 * time.Second

// tendOrphans resets the clients of the dead while no gateway is left to do it.
func (f *front) tendOrphans(ctx context.Context, pinger *datapath.Pinger) {
	noting := true // an earlier daemon may have been
	every(ctx, failover.Round, func() {
		var err error
		if failover.NoneCanSucceed(f.members()) {
			noting, err = true, f.resetOrphans(ctx, pinger)
		} else if noting {
			if noting, err = false, f.path.NoteOrphans(0); err == nil {
				_, err = f.path.Orphans()
			}
		}
		if err != nil {
			f.Log.Error("could not reset a dead gateway's clients", "error", err)
		}
	})
}

func (f *front) resetOrphans(ctx context.Context, pinger *datapath.Pinger) error {
	seen := f.members()
	if err := f.path.NoteOrphans(noteOrphansFor); err != nil || len(failover.Orphaning(seen)) == 0 || !f.Store.Reachable() {
		return err
	}
	orphans, err := f.path.Orphans()
	if len(orphans) == 0 {
		return err
	}
	// This comes after their packets, so none of those was for a gateway that has only just begun to serve.
	stored, err := f.Store.Members(ctx)
	// A store on an old disk may still have the death of a gateway that has booted since.
	hasBooted := func(g fleet.Gateway) bool { return g.Life == fleet.Dead && f.path.LastHeardAnother(g.Peer) }
	if err == nil && failover.KnowsDeaths(seen, stored) && !slices.ContainsFunc(stored.Gateways, hasBooted) {
		return f.reset(orphans, stored, pinger)
	}
	return nil // each is noted again when it next sends, and the follower reports trouble with the store
}

func (f *front) reset(orphans []datapath.Orphan, stored fleet.Members, pinger *datapath.Pinger) error {
	dead := failover.Orphaning(stored)
	for i, o := range orphans {
		if !slices.Contains(dead, o.Holder()) {
			continue
		}
		if err := f.path.Reset(o, pinger); err != nil {
			return err
		}
		if i%claimBurst == 0 {
			time.Sleep(claimPause)
		}
	}
	return nil
}
