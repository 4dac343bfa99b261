package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/proxy/edge"
)

// askTimeout is for looking the backends up, and again for the agent's answer.
const askTimeout = 2 * time.Second

// checkAllowed returns an error if the agent would refuse to dial a backend, and says whether that leaves a listener with none.
// An agent that cannot be asked forbids nothing: the edge must serve without one.
func (s *settings) checkAllowed() (leavesNone bool, _ error) {
	addrs := s.lookUpBackends()
	question := &workerlink.Check{AnyUser: s.onlyCheck} // whoever checks the settings may not be who will serve them
	warnOfBackends(addrs)
	for _, own := range addrs {
		for _, addr := range own {
			question.Backends = append(question.Backends, addr.String())
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	refused, err := workerlink.Forbidden(ctx, agentPath(), question)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot check that the agent allows the backends", "error", err)
	}
	isAllowed := func(backend string) bool {
		return len(addrs[backend]) == 0 || slices.ContainsFunc(addrs[backend], func(addr netip.AddrPort) bool { return !slices.Contains(refused, addr.String()) })
	}
	var forbidden []string
	for _, r := range s.routes {
		leavesNone = leavesNone || len(dialled(r)) > 0 && !slices.ContainsFunc(dialled(r), isAllowed)
		forbidden = append(forbidden, slices.DeleteFunc(dialled(r), isAllowed)...)
	}
	if slices.Sort(forbidden); len(forbidden) == 0 {
		return false, nil
	}
	return leavesNone, fmt.Errorf("backend: the agent does not allow %s; add that to allow-backend on every gateway, and restart relay-agent",
		strings.Join(slices.Compact(forbidden), ", "))
}

// dialled leaves out the backends that are retired.
func dialled(r edge.Route) (addresses []string) {
	for _, rule := range r.AllRules() {
		for _, e := range rule.Backends {
			if e.Retire == 0 {
				addresses = append(addresses, e.Address)
			}
		}
	}
	return addresses
}

// lookUpBackends returns the addresses of each. A name that cannot be looked up just now has none.
func (s *settings) lookUpBackends() map[string][]netip.AddrPort {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	var (
		lookups sync.WaitGroup
		mu      sync.Mutex
		addrs   = map[string][]netip.AddrPort{}
	)
	for _, r := range s.routes {
		for _, backend := range dialled(r) {
			lookups.Go(func() {
				host, port, _ := splitAddress(backend) // load has checked it
				ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
				var own []netip.AddrPort
				for _, ip := range ips {
					own = append(own, netip.AddrPortFrom(ip.Unmap(), port))
				}
				mu.Lock()
				defer mu.Unlock()
				addrs[backend] = own
			})
		}
	}
	lookups.Wait()
	return addrs
}

// loadToStart is load, for a new process. That has no last settings to keep, so it starts if every listener has some backend that is allowed.
func loadToStart(args []string) (*settings, error) {
	s, err := load(args)
	if err != nil {
		return nil, err
	}
	leavesNone, err := s.checkAllowed()
	if err != nil && !leavesNone && !s.onlyCheck {
		slog.Error("serving from the other backends", "error", err)
		return s, nil
	}
	return s, err
}
