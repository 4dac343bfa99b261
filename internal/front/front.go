// Package front is the daemon on each front. It keeps the front's table in
// step with the claims in the store. Packets never pass through it, so they
// keep flowing, by the last table, when it or the store is gone.
package front

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/tidewater/relay/internal/datapath"
	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/store"
)

// Config is what a front needs to know.
type Config struct {
	Name   string
	Addr   netip.Addr
	Link   string
	PinDir string
	Store  *store.Store
	Log    *slog.Logger
	Ready  func() error // called once the front steers by current claims
	// Skew makes each update late by a random time up to this, to test gates.
	Skew time.Duration
}

// Run runs a front until ctx ends.
func Run(ctx context.Context, c Config) error {
	layout, err := c.Store.AwaitLayout(ctx, c.Log)
	if err != nil {
		return err
	}
	path, err := datapath.OpenFront(datapath.Config{Link: c.Link, Addr: c.Addr, Layout: layout, PinDir: c.PinDir})
	if err != nil {
		return err
	}
	defer path.Close()
	if err := store.Retry(ctx, func() error { return c.Store.AddFront(ctx, fleet.Front{Name: c.Name, Addr: c.Addr}) }); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	t := newTable(path, c.Skew)
	defer t.close()
	running.Go(func() { c.Store.FollowSteering(ctx, c.Log, layout.Buckets, t.receive) })

	for attached := false; ; attached = true {
		var revision int64
		select {
		case <-ctx.Done():
			return nil
		case revision = <-t.reached:
		}
		if !attached {
			if err := path.Attach(); err != nil {
				return err
			}
			if err := c.Ready(); err != nil {
				return err
			}
		}
		// It fails only when ctx ends.
		_ = store.Retry(ctx, func() error { return c.Store.ReportProgress(ctx, c.Name, revision) })
	}
}
