package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

// A host is the gateway or front that a command runs on, as the agent's configuration describes it.
type host struct {
	operatorFlags
	name  string
	named bool   // by a setting, and not after the host, whose name may have changed since the daemons started
	note  string // a file, there while a drain is the shutdown's own
}

func newHostCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "host", Short: "Drain this host for a shutdown, and undo that after the boot"}
	drain := newHostVerb("drain", "Drain this host, and note if it was serving", (*host).drain)
	drain.Annotations[salvages] = "yes" // the host goes down whatever it says
	cmd.AddCommand(
		drain,
		newHostVerb("undrain", "Undrain this host if 'relay host drain' found it serving, and give a gateway its share back", (*host).undrain),
	)
	return cmd
}

func newHostVerb(use, short string, verb func(*host, context.Context) error) *cobra.Command {
	h := new(host)
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs, Annotations: inSection("agent"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			h.named = cmd.Flags().Changed("name")
			return verb(h, cmd.Context())
		},
	}
	h.fleet.register(cmd)
	registerName(cmd, &h.name)
	cmd.Flags().StringVar(&h.note, "note", "/var/lib/relay-host/drained-for-shutdown", "the `file` that carries that across the boot")
	return cmd
}

func (h *host) drain(ctx context.Context) error {
	return h.operate(func(c *admin.Client, watch func(admin.Progress)) error {
		var noting error // without the note it stays drained, which is better than not draining
		err := c.DrainForShutdown(ctx, admin.Shutdown{
			Addrs: localAddrs(), Name: h.nameIn, HasClients: hasClients, Watch: watch,
			Serving: func() { noting = os.WriteFile(h.note, nil, 0o644) },
			Again:   func(err error) { fmt.Fprintf(os.Stderr, "%v; trying again\n", err) },
		})
		return errors.Join(err, noting)
	})
}

// nameIn returns what the fleet calls this host.
func (h *host) nameIn(m fleet.Members) string {
	addrs := localAddrs()
	if roles, err := admin.RolesOf(m, h.name); err == nil && (h.named || slices.Contains(addrs, roles.Addr)) {
		return h.name
	}
	return cmp.Or(admin.NameAt(m, addrs), h.name)
}

// localAddrs returns those that a daemon here could have. The VIPs are on the loopback link.
func localAddrs() []netip.Addr {
	return slices.DeleteFunc(linkAddrs(false), netip.Addr.Is6)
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

// undrain runs after every boot, since a gateway that lost power comes back empty too.
func (h *host) undrain(ctx context.Context) error {
	return h.operate(func(c *admin.Client, watch func(admin.Progress)) error { return h.undrainIn(ctx, c, watch) })
}

func (h *host) undrainIn(ctx context.Context, c *admin.Client, watch func(admin.Progress)) error {
	m, err := c.Members(ctx)
	if err != nil {
		return err
	}
	name := h.nameIn(m)
	roles, err := admin.RolesOf(m, name)
	if err != nil {
		return err
	}
	_, err = os.Stat(h.note)
	noted := !errors.Is(err, fs.ErrNotExist)
	if !noted && roles.Mode != fleet.Serving {
		fmt.Fprintf(os.Stderr, "%s was not drained for a shutdown, so it stays %s.\n", name, roles.Mode)
		return nil
	}
	if roles.Gateway {
		if err := awaitWorker(ctx, c, roles, noted); errors.Is(err, errOrdered) {
			return h.giveWay(name)
		} else if err != nil {
			return err
		}
	}
	if noted {
		if undone, err := c.UndoShutdown(ctx, name); err != nil {
			return err
		} else if !undone {
			return h.giveWay(name)
		}
	}
	if err := os.RemoveAll(h.note); err != nil {
		return err
	}
	return c.Refill(ctx, []string{roles.GatewayName}, watch)
}

func (h *host) giveWay(name string) error {
	fmt.Fprintf(os.Stderr, "An operator has drained %s since its shutdown, so it stays as it is.\n", name)
	return os.RemoveAll(h.note)
}

var errOrdered = errors.New("an operator has drained it")

// awaitWorker looks out for an operator's drain too, if noted. The worker may never come, and the store may lose that order meanwhile.
func awaitWorker(ctx context.Context, c *admin.Client, roles admin.Roles, noted bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		if g, err := c.Gateway(ctx, roles.GatewayName); err != nil || g.Listeners > 0 {
			return err
		}
		if noted {
			if ordered, _ := c.Store().DrainOrdered(ctx, roles.Addr); ordered {
				return errOrdered
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("no worker has reached the agent of %s", roles.GatewayName)
		case <-time.After(500 * time.Millisecond):
		}
	}
}
