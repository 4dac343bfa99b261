package front

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// detect runs the failure detector until ctx ends. The heartbeats never wait for the
// store, nor for the announcer, which may be stuck on the kernel's lock on routes.
func (f *front) detect(ctx context.Context, pinger *datapath.Pinger) {
	reports, terms := make(chan failover.Report, 1), make(chan store.Term, 1)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		select {
		case <-ctx.Done():
		case <-f.registered: // until then the name may be another front's
			f.Store.KeepReporting(ctx, f.Name, reports, func(t store.Term) { replace(terms, t) })
		}
	})
	running.Go(func() { f.keepStanding(ctx, terms) })
	var evidence atomic.Pointer[failover.Evidence]
	evidence.Store(new(failover.Evidence))
	judge := &judge{front: f, evidence: f.Store.NewEvidenceReader(), born: time.Now()}
	running.Go(func() { every(ctx, failover.Round/2, func() { evidence.Store(new(judge.sit(ctx))) }) })
	running.Go(func() { every(ctx, failover.Round/2, func() { f.heard(*f.hearing.Load()) }) })

	detector := newDetector(f.Grace)
	rounds := 0
	round := func() {
		digest := f.path.Digests()
		detector.MissFronts(*f.silentPeers.Load())
		detector.Hear(pinger.Replies())
		h := detector.Round(f.members(), f.answers(), *evidence.Load(), f.wasDead, digest)
		vouches, err := f.path.Vouching()
		if err != nil {
			f.fail(err)
		}
		for _, g := range h.Ping {
			if slices.Contains(h.Silent, g) {
				pinger.HeartbeatToSilent(g.Addr, vouches(g.Addr), digest(g.Addr))
			} else {
				pinger.Heartbeat(g.Addr, vouches(g.Addr), digest(g.Addr))
			}
		}
		for _, e := range h.Errands {
			pinger.Send(e)
		}
		for _, q := range h.Questions {
			pinger.Ask(q)
		}
		rounds++ // the first has asked nobody yet, and so has nothing to report
		if was := f.hearing.Swap(&h); rounds == 2 || rounds > 2 && !was.Equal(h.Report) {
			replace(reports, h.Report)
		}
	}
	round()
	every(ctx, failover.Round, func() { round(); f.fallBack() })
}

// replace puts v in place of whatever waits in c, which has room for one and no other sender.
func replace[T any](c chan T, v T) {
	select {
	case <-c:
	default:
	}
	c <- v
}

func (f *front) answers() (answers []failover.Answer) {
	heard, err := f.path.Answers()
	if err != nil {
		f.fail(err)
	}
	restoring, barred := len(f.members().Missing()) > 0, f.members().Barred()
	for _, a := range heard {
		// The gate of a dead gateway may still answer. Taken for a missing one, it would be awaited for ever.
		if !restoring || !f.refused(a.Peer) && !slices.Contains(barred, a.Peer) {
			answers = append(answers, failover.Answer(a))
		}
	}
	return answers
}

// A judge stores this front's verdicts.
type judge struct {
	*front
	evidence *store.EvidenceReader
	recorder failover.Recorder
	born     time.Time
}

// sit returns the evidence that it read, which is none while every gate answers. The follower reports trouble with the store.
func (f *judge) sit(ctx context.Context) failover.Evidence {
	members, h := f.members(), *f.hearing.Load()
	accused := failover.Accused(members, h)
	if self, _ := members.FrontNamed(f.Name); len(accused) == 0 || self.Mode == fleet.Drained {
		return failover.Evidence{}
	}
	e, err := f.evidence.Read(ctx, h.AskAbout(members, accused)...)
	// Unless the store has this front's latest report, another could undo its verdict at once.
	if own := e.Fronts[f.Name]; err != nil || own == nil || !own.Equal(h.Report) {
		return e
	}
	stored, _ := f.Store.Record(ctx, e, f.recorder.Due(time.Since(f.born), f.Name, e, failover.Verdicts(accused, h, e))...)
	for _, v := range stored {
		f.Log.Warn(describe(v.To), "gateway", v.To.Name, "incarnation", v.To.Incarnation)
	}
	return e
}

func describe(g fleet.Gateway) string {
	switch {
	case g.Life == fleet.Dead:
		return "a gateway is dead, so its clients will be reset"
	case g.Life == fleet.Dying:
		return "a gateway's grace period is over, so the fronts let its lease run out"
	case g.Unheard != 0:
		return "no front hears a gateway, so others will take its new connections"
	}
	return "a gateway is heard again"
}

func (f *front) wasDead(g fleet.Gateway) bool { return f.refusesLatest(g.Addr, f.members()) }

// reviewVouching leaves alone a gateway whose record the store has lost, and never
// vouches again for an incarnation that it has refused.
func (f *front) reviewVouching(m fleet.Members) error {
	self, _ := m.FrontNamed(f.Name)
	var err error
	if self.Mode == fleet.Drained { // the announcer does the rest, once it runs
		err = f.path.Abstain(true)
	}
	m.Removed = m.Removed[:min(len(m.Removed), 2*fleet.MaxRemoved)] // a store from 0.1.0 may list any number
	gone := m.StillGone()
	if !slices.Equal(m.Removed, f.members().Removed) {
		keep := m.Addrs(func(fleet.Gateway) bool { return true })
		for _, p := range gone {
			keep = append(keep, p.Addr)
		}
		err = errors.Join(err, f.path.PruneRefusals(keep))
	}
	if !slices.Equal(m.Barred(), f.members().Barred()) {
		err = errors.Join(err, f.path.RefuseGone(slices.Concat(gone, m.Barred())))
	}
	// A later gateway at such an address still has its stamps echoed.
	for _, p := range gone {
		if _, already := f.path.Refused(p.Addr); !already {
			err = errors.Join(err, f.path.Refuse(p))
		}
	}
	known := f.members().Gateways
	for i, g := range m.WithRemoved() {
		switch {
		case i < len(known) && known[i] == g: // nearly always, which spares a system call
		case g.Life != fleet.Alive:
			err = errors.Join(err, f.refuse(g.Peer, m))
		case g.Incarnation != fleet.Missing && !f.refused(g.Peer):
			err = errors.Join(err, f.path.VouchAgain(g.Addr))
		}
	}
	return err
}

// refusesLatest reports whether the front refuses the last gateway that it knew at addr. One that is only Gone may have had a successor.
func (f *front) refusesLatest(addr netip.Addr, m fleet.Members) bool {
	was, refused := f.path.Refused(addr)
	return refused && !slices.Contains(m.Gone, was)
}

func (f *front) refuse(p steering.Peer, m fleet.Members) error {
	if p.Incarnation == fleet.Missing && f.refusesLatest(p.Addr, m) {
		return nil // it knows which incarnation that was
	}
	return f.path.Refuse(p)
}

func (f *front) refused(p steering.Peer) bool {
	was, refused := f.path.Refused(p.Addr)
	return refused && was == p
}
