package controller

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"strings"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

// An operator does to a fleet what the relay command does.
type operator interface {
	Members(context.Context) (fleet.Members, error)
	// Found succeeds if the store has such a fleet already.
	Found(ctx context.Context, vips []netip.Addr, egress netip.Prefix, gateways []host) error
	// Drain succeeds only if the host can be powered off. It tells again why a try has failed.
	Drain(ctx context.Context, h host, again func(error)) (summary string, _ error)
	Remove(context.Context, host, fleet.Members) error
	// FinishRemovals changes the key, if one was cut short before that.
	FinishRemovals(context.Context) error
}

type relay struct{ *admin.Client }

func (r relay) Found(ctx context.Context, vips []netip.Addr, egress netip.Prefix, gateways []host) error {
	if has, err := r.Store().Layout(ctx); err == nil {
		if sorted := func(a []netip.Addr) []netip.Addr { return slices.SortedFunc(slices.Values(a), netip.Addr.Compare) }; !slices.Equal(sorted(has.VIPs), sorted(vips)) {
			return fmt.Errorf("the nodes remember a fleet whose VIPs are %v: use those, or empty /var/lib/relay-host on each and reboot it", has.VIPs)
		}
		return nil
	} else if !errors.Is(err, store.ErrNoFleet) {
		return err
	}
	args := []string{"init", "--egress", egress.String()}
	for _, vip := range vips {
		args = append(args, "--vip", vip.String())
	}
	for _, h := range gateways {
		args = append(args, "--gateway", h.name+"="+h.addr.String())
	}
	if said, err := exec.CommandContext(ctx, "relay", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("relay init: %w: %s", err, strings.TrimSpace(string(said)))
	}
	return nil
}

// Drain gives the order of a shutdown, which is the one that a guard lifts. So an operator's own drain outlasts an uncordon.
func (r relay) Drain(ctx context.Context, h host, again func(error)) (string, error) {
	var last admin.Progress
	err := r.DrainForShutdown(ctx, admin.Shutdown{
		Addrs: []netip.Addr{h.addr}, StaysUp: true, Serving: func() {}, Again: again,
		HasClients: func([]netip.Addr) bool { return true }, // only its agent's word will do
		Watch:      func(p admin.Progress) { last = p },
	})
	return fmt.Sprintf("moved %d connections in %.1f s; it can be powered off", last.Moved, last.Seconds), err
}

// Remove ends with the front, whose removal revokes the certificates and changes the key.
func (r relay) Remove(ctx context.Context, h host, m fleet.Members) (err error) {
	if g, known := m.Named(h.name); known && g.Addr == h.addr {
		_, err = r.RemoveGateway(ctx, h.name)
	}
	if f, known := m.FrontNamed(h.name); err == nil && known && f.Addr == h.addr {
		_, err = r.RemoveFront(ctx, f)
	}
	return err
}

func (r relay) FinishRemovals(ctx context.Context) error {
	if owed, err := r.Store().OwesKeys(ctx); err != nil || !owed {
		return err
	}
	return r.Rekey(ctx)
}
