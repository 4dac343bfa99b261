package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

// A host is the gateway or front that a command runs on.
type host struct {
	operatorFlags
	// note is a file that stands for the shutdown's order, in case no daemon here has started since the boot.
	note                    string
	keepsOrders, onLastGood bool
	staysUp                 bool
	deadline                time.Duration
}

func newHostCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "host", Short: "Drain this host for a shutdown, and undo that after the boot"}
	cmd.AddCommand(
		newHostVerb("drain", "Drain this host for its shutdown", (*host).drain),
		newHostVerb("undrain", "Undrain this host unless somebody else has drained it too, and give a gateway its share back", (*host).undrain),
	)
	return cmd
}

func newHostVerb(use, short string, verb func(*host, context.Context) error) *cobra.Command {
	h := new(host)
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs, Annotations: inSection("agent"),
		PersistentPreRunE: h.findFleet,
		RunE:              func(cmd *cobra.Command, _ []string) error { return verb(h, cmd.Context()) },
	}
	if h.fleet.register(cmd); use == "drain" {
		deadlineFlag(cmd, &h.deadline, "the host goes down this `time` after the command starts; by default relay-drain.service's timeout, or 5m")
		// This spares the clients of a server that closes what it is asked to move. It is off since a shutdown cannot be called off, and would
		// cut them off anyway. The package's removal turns it on. See journal/bugs/O5-a-drain-that-is-repeated.md.
		cmd.Flags().BoolVar(&h.staysUp, "stays-up", false, "the host stays up if this fails, so stop rather than cut clients off")
	}
	cmd.Flags().String("name", "", "has no effect: the host is found by its addresses")
	cmd.Flags().StringVar(&h.note, "note", filepath.Join(stateDir(), "drained-for-shutdown"), "the `file` that notes the shutdown's order, if no daemon here keeps one")
	return cmd
}

// findFleet goes by what last worked. The files count only if nothing has, or if the fleet has moved on while the daemon was stopped.
func (h *host) findFleet(cmd *cobra.Command, args []string) error {
	cli.OutliveTerminal()
	last, id := readLastGood("agent", "front")
	worked := fleetFlags{stores: last.Stores, id: id}
	if h.keepsOrders = id != nil; id == nil || !worked.reachStore(cmd.Context()) {
		err := configure(cmd, args)
		if err == nil {
			h.fleet.id, err = h.fleet.load()
		}
		if id == nil || err == nil && h.fleet.reachStore(cmd.Context()) && !worked.reachStore(cmd.Context()) {
			return err
		}
	}
	h.fleet, h.onLastGood = worked, true
	return nil
}

func (f *fleetFlags) reachStore(ctx context.Context) bool {
	s, _, err := f.connect()
	if err != nil {
		return false
	}
	defer s.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Second/2)
	defer cancel()
	return reach(ctx, s)
}

func reach(ctx context.Context, s *store.Store) bool {
	return store.Retry(ctx, func() error { _, err := s.Layout(ctx); return err }) == nil
}

func (h *host) drain(ctx context.Context) error {
	if h.onLastGood {
		release, err := askForLastGood()
		if err != nil {
			fmt.Fprintf(os.Stderr, "A daemon that starts now will read its files: %v\n", err)
		}
		defer release() //nolint:errcheck // nothing was written
	}
	h.drains = true
	return h.operate(func(c *admin.Client, watch func(admin.Progress)) error {
		c.Store().RefuseHalf(false) // the host goes down anyway, and only its own fleet has its addresses
		var noting error            // without the note it stays drained, which is better than not draining
		err := c.DrainForShutdown(ctx, admin.Shutdown{
			Deadline: max(h.timeAllowed()-time.Since(started), 1), Addrs: localAddrs(), HasClients: hasClients, Watch: watch, StaysUp: h.staysUp,
			Serving: func() {
				if !h.keepsOrders {
					noting = os.WriteFile(h.note, nil, 0o644)
				}
			},
			Again: func(err error) {
				_ = os.WriteFile(drainUnitDir+"/agent-wanted", nil, 0o644) // for relay-revive.service, if this is under the units
				fmt.Fprintf(os.Stderr, "%v; trying again\n", err)
			},
		})
		if err != nil {
			err = fmt.Errorf("this host is NOT drained, and any clients that it has will be cut off when it goes down: %w", err)
		}
		return errors.Join(err, noting)
	})
}

// timeAllowed is the unit's TimeoutStopSec, which it writes down as it stops.
func (h *host) timeAllowed() time.Duration {
	text, _ := os.ReadFile(drainUnitDir + "/timeout")
	allowed, _ := time.ParseDuration(strings.NewReplacer("min", "m", " ", "", "\n", "").Replace(string(text))) // or zero, as for "infinity"
	return cmp.Or(h.deadline, allowed, admin.ShutdownPatience)
}

func (h *host) undrain(ctx context.Context) error {
	var own fleet.Orders
	if _, err := os.Stat(h.note); err == nil {
		own = fleet.Orders{fleet.ByUnknown}
	}
	return h.operate(func(c *admin.Client, watch func(admin.Progress)) error {
		c.Store().RefuseHalf(false) // as in drain
		left, err := c.UndoShutdown(ctx, localAddrs(), own, watch)
		if err != nil {
			return err
		} else if len(left) > 0 {
			fmt.Fprintf(os.Stderr, "This host stays drained for %v.\n", left)
		}
		return os.RemoveAll(h.note)
	})
}

// localAddrs returns those that a daemon here could have. The loopback link's come last, since they are mostly VIPs.
func localAddrs() []netip.Addr {
	return slices.DeleteFunc(append(linkAddrs(false), linkAddrs(true)...), func(a netip.Addr) bool { return a.Is6() || a.IsLoopback() })
}

func linkAddrs(loopback bool) (all []netip.Addr) {
	links, _ := net.Interfaces()
	for _, link := range links {
		addrs, _ := link.Addrs()
		for _, a := range addrs {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil && (link.Flags&net.FlagLoopback != 0) == loopback {
				all = append(all, prefix.Addr())
			}
		}
	}
	return all
}

// hasClients reports whether the kernel has a client of one of vips, or if those are unknown, of any address that could be one.
func hasClients(vips []netip.Addr) bool {
	if vips == nil {
		vips = slices.DeleteFunc(linkAddrs(true), netip.Addr.IsLoopback)
	}
	table, err := sockdiag.Open()
	if err != nil {
		return false
	}
	defer table.Close()
	sockets, _ := table.Connections()
	return slices.ContainsFunc(sockets, func(s sockdiag.Socket) bool {
		return s.State == sockdiag.Connected && steering.Layout{VIPs: vips}.Steers(steering.NewFlow(s.Remote, s.Local))
	})
}
