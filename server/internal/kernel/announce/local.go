package announce

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// MakeLocal puts the VIPs and egress addresses on the loopback link, so that a gateway's sockets can have them.
// Its gate must be attached first, or its kernel would reset any client's packet that came.
func MakeLocal(vips []netip.Addr, egress ...netip.Prefix) error {
	loopback := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1, Name: "lo"}}
	for _, vip := range vips {
		err := netlink.AddrAdd(loopback, &netlink.Addr{IPNet: ipNet(netip.PrefixFrom(vip, vip.BitLen())), Flags: unix.IFA_F_NODAD})
		if err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("put %v on lo: %w", vip, err)
		}
		if err := awaitLocal(vip); err != nil {
			return err
		}
	}
	return routeLocally(egress)
}

// KeepLocal puts back any that goes, until ctx ends. A network manager that
// reloads removes the addresses that it does not know, and every client would hang.
func KeepLocal(ctx context.Context, vips []netip.Addr, egress []netip.Prefix, log *slog.Logger) {
	for tick.Wait(ctx, time.Second) {
		if gone := slices.DeleteFunc(slices.Clone(vips), isLocal); len(gone) > 0 {
			log.Warn("something removed a VIP from lo, so putting it back", "vips", gone, "error", MakeLocal(gone))
		}
		if slices.ContainsFunc(egress, func(p netip.Prefix) bool { return !isLocal(p.Addr()) }) {
			log.Warn("something removed the route of the egress addresses to lo, so putting it back", "error", routeLocally(egress))
		}
	}
}

func isLocal(vip netip.Addr) bool {
	routes, err := netlink.RouteGet(vip.AsSlice())
	return err == nil && len(routes) > 0 && routes[0].Type == unix.RTN_LOCAL
}

// awaitLocal waits for the route that Linux gives a new IPv6 address in the background.
// Until then it answers a client's SYN with "no route", which ends the client's dial.
func awaitLocal(vip netip.Addr) error {
	for deadline := time.Now().Add(30 * time.Second); vip.Is6(); time.Sleep(time.Millisecond) {
		if isLocal(vip) {
			break
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%v is on lo, but has no local route: check that lo is up", vip)
		}
	}
	return nil
}
