// Package names keeps the addresses of backends' names, so that no client waits for DNS or fails with it.
package names

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	// interval is between look-ups. Package net does not say how long an answer holds.
	interval = 5 * time.Second
	// retry takes its place while a name has no address.
	retry = time.Second
	// firstWait is how long a new name may hold up a start or a reload.
	firstWait = 5 * time.Second
)

// A Resolver returns a host's addresses. If strict, it fails unless it has an answer for each IP family.
type Resolver func(ctx context.Context, host string, strict bool) ([]netip.Addr, error)

// System is the host's own Resolver.
func System(ctx context.Context, host string, strict bool) ([]netip.Addr, error) {
	return (&net.Resolver{StrictErrors: strict}).LookupNetIP(ctx, "ip", host)
}

// Follow calls changed whenever host's addresses differ from the last, which are at first the known ones, until ctx ends.
// They are sorted, and there is always one: while look-ups fail, the last answer stands.
// If none is known, Follow waits a few seconds for the first look-up.
func (r Resolver) Follow(ctx context.Context, host string, known []netip.Addr, changed func([]netip.Addr)) {
	first, tried := context.WithTimeout(ctx, firstWait)
	if len(known) > 0 {
		tried()
	}
	go func() {
		defer tried()
		for failing := false; ctx.Err() == nil; {
			found, err := r.lookUp(ctx, host, known)
			if err != nil && !failing && ctx.Err() == nil {
				slog.Warn("cannot look up a backend; its last addresses serve", "name", host, "addresses", known, "error", err)
			}
			if failing = err != nil; len(found) > 0 && !slices.Equal(found, known) {
				slog.Info("a backend's name has new addresses", "name", host, "addresses", found)
				known = found
				changed(found)
			}
			tried()
			pause := interval
			if len(known) == 0 {
				pause = retry
			}
			select {
			case <-ctx.Done():
			case <-time.After(pause):
			}
		}
	}()
	<-first.Done()
}

// lookUp is strict only for a name that has had both families, since some servers never answer for the one that a name lacks.
func (r Resolver) lookUp(ctx context.Context, host string, known []netip.Addr) (found []netip.Addr, _ error) {
	addrs, err := r(ctx, host, HasBothFamilies(known))
	for _, addr := range addrs {
		if addr = addr.Unmap(); !addr.IsUnspecified() { // that is a filter's way to say no, and would reach this host
			found = append(found, addr)
		}
	}
	slices.SortFunc(found, netip.Addr.Compare)
	return slices.Compact(found), err
}

// HasBothFamilies reports whether some of addrs are IPv4, and some IPv6.
func HasBothFamilies(addrs []netip.Addr) bool {
	return slices.ContainsFunc(addrs, netip.Addr.Is4) && slices.ContainsFunc(addrs, netip.Addr.Is6)
}
