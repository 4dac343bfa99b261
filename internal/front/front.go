// Package front is the daemon on each front. It keeps the front's table in
// step with the claims in the store, tells it whose leases to renew, and runs a
// coroner. Packets never pass through it, so they keep flowing, by the last
// table, when it or the store is gone.
package front

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/internal/coroner"
	"github.com/tidewater/relay/internal/datapath"
	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/pki"
	"github.com/tidewater/relay/internal/store"
	"github.com/tidewater/relay/internal/wire"
)

// Config is what a front needs to know.
type Config struct {
	Name     string
	Addr     netip.Addr
	Link     string
	PinDir   string
	Identity *pki.Identity
	Store    *store.Store
	Log      *slog.Logger
	Ready    func() error // called once the front steers by current claims, and the gates accept its packets
	// Skew makes each update late by a random time up to this, to test gates.
	Skew time.Duration
}

type front struct {
	Config
	path    *datapath.Front
	table   *table
	health  health
	members atomic.Pointer[fleet.Members]
	fail    context.CancelCauseFunc
}

// Run runs a front until ctx ends.
func Run(ctx context.Context, c Config) error {
	ln, err := net.Listen("tcp", netip.AddrPortFrom(c.Addr, wire.Port).String())
	if err != nil {
		return fmt.Errorf("listen for the router: %w", err)
	}
	f := &front{Config: c}
	f.members.Store(&fleet.Members{})
	ctx, f.fail = context.WithCancelCause(ctx)
	var serving sync.WaitGroup
	serving.Go(func() { f.fail(f.health.serve(ctx, ln, c.Identity)) })
	f.fail(f.run(ctx))
	serving.Wait()
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (f *front) run(ctx context.Context) error {
	layout, err := f.Store.AwaitLayout(ctx, f.Log)
	if err != nil {
		return err
	}
	if f.path, err = datapath.OpenFront(datapath.Config{Link: f.Link, Addr: f.Addr, Layout: layout, PinDir: f.PinDir}); err != nil {
		return err
	}
	defer f.path.Close()
	pinger, err := datapath.OpenPinger(f.Addr, layout)
	if err != nil {
		return err
	}
	defer pinger.Close()
	if err := store.Retry(ctx, func() error { return f.Store.AddFront(ctx, fleet.Front{Name: f.Name, Addr: f.Addr}) }); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	f.table = newTable(f.path, f.Skew, &f.health)
	defer f.table.close()
	running.Go(func() { f.Store.FollowSteering(ctx, f.Log, layout.Buckets, f.receive) })

	for attached := false; ; attached = true {
		var revision int64
		select {
		case <-ctx.Done():
			return ctx.Err()
		case revision = <-f.table.reached:
		}
		if !attached {
			if err := f.path.Attach(); err != nil {
				return err
			}
			running.Go(func() { f.runCoroner(ctx, pinger) })
		}
		// It fails only when ctx ends.
		_ = store.Retry(ctx, func() error { return f.Store.ReportProgress(ctx, f.Name, revision) })
	}
}

// receive deals with leases at once, so that any barrier after it covers them.
func (f *front) receive(u store.Update) {
	if u.MembersChanged {
		if err := f.grantLeases(u.Members); err != nil {
			f.table.close() // it must report no more barriers
			f.fail(err)
		}
		f.members.Store(&u.Members)
	}
	f.table.receive(u)
}

// grantLeases leaves alone a gateway that is missing: the store may have lost its record.
func (f *front) grantLeases(m fleet.Members) error {
	for _, g := range m.Gateways {
		apply := f.path.Allow
		if g.Life != fleet.Alive {
			apply = f.path.Condemn
		}
		if err := apply(g.Peer); err != nil {
			return err
		}
	}
	return nil
}

func (f *front) runCoroner(ctx context.Context, pinger *datapath.Pinger) {
	coroner.Run(ctx, coroner.Config{
		Front: f.Name, Pinger: pinger, Store: f.Store, Log: f.Log,
		Members: func() fleet.Members { return *f.members.Load() },
		Heard:   f.heard,
	})
}

func (f *front) heard(h coroner.Hearing) {
	f.health.deaf.Store(h.Deaf)
	if h.Welcome && !f.health.ready.Swap(true) {
		if err := f.Ready(); err != nil {
			f.fail(err)
		}
	}
}
