package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/proxy/edge"
	"github.com/tidewater/relay/proxy/edge/pool"
)

const (
	// askTimeout is for the agent's answer.
	askTimeout = 2 * time.Second
	// askInterval is between questions about the backends that are in use. A name may move, and the agent's list may change.
	askInterval = 2 * time.Second
	// maxAsked is how many backends the agent takes in one question.
	maxAsked = 4096
)

// An asker finds out which backends the agent allows.
type asker struct {
	edge     *edge.Edge
	anyUser  bool        // whoever checks the settings may not be who will serve them
	answered atomic.Bool // so this host has an agent
	warning  sync.Once
}

var errUnchecked = errors.New("cannot check that the agent allows the backends")

// ask returns errUnchecked if this host has an agent, and it does not answer. With none, nothing is forbidden.
func (a *asker) ask(addresses []string) (forbidden, blocked []string, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	for some := range slices.Chunk(addresses, maxAsked) {
		answer, err := workerlink.Ask(ctx, agentPath(), &workerlink.Check{AnyUser: a.anyUser, Backends: some})
		switch {
		case err == nil:
			a.answered.Store(true)
			forbidden, blocked = append(forbidden, answer.Forbidden...), append(blocked, answer.Blocked...)
		case !a.answered.Load() && errors.Is(err, fs.ErrNotExist):
			return nil, nil, nil
		case errors.Is(err, workerlink.ErrTooOld), !a.answered.Load() && errors.Is(err, fs.ErrPermission): // waiting would not help
			a.warning.Do(func() { slog.Warn(errUnchecked.Error(), "error", err) })
			return nil, nil, nil
		default:
			return nil, nil, fmt.Errorf("%w: %w; try again once relay-agent runs", errUnchecked, err)
		}
	}
	return forbidden, blocked, nil
}

// keepAsking has the edge take a backend to be down while the agent forbids it, or the firewall blocks it.
func (a *asker) keepAsking(ctx context.Context) {
	for ctx.Err() == nil {
		backends := a.edge.Backends()
		var addresses []string
		for _, b := range backends {
			addresses = append(addresses, b.Address())
		}
		if refused, blocked, err := a.ask(addresses); err == nil {
			for _, b := range backends {
				b.SetForbidden(slices.Contains(refused, b.Address()))
				b.SetBlocked(slices.Contains(blocked, b.Address()))
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(askInterval):
		}
	}
}

// check returns an error if the agent would refuse to dial a backend, and says whether that leaves a listener with none.
// If the agent is away, the addresses that are in use pass.
func (a *asker) check(routes []edge.Route, found edge.Names) (leavesNone bool, _ error) {
	addrs := map[string][]netip.AddrPort{}
	var asked []string
	for _, r := range routes {
		for _, e := range dialled(r) {
			addrs[e.Address] = found.Addrs(e)
			for _, addr := range addrs[e.Address] {
				asked = append(asked, addr.String())
			}
		}
	}
	warnOfBackends(addrs)
	refused, _, err := a.ask(asked)
	if err != nil && !a.areInUse(asked) {
		return false, err
	}
	isAllowed := func(e pool.Entry) bool {
		own := addrs[e.Address]
		return len(own) == 0 || slices.ContainsFunc(own, func(addr netip.AddrPort) bool { return !slices.Contains(refused, addr.String()) })
	}
	var forbidden []string
	for _, r := range routes {
		leavesNone = leavesNone || len(dialled(r)) > 0 && !slices.ContainsFunc(dialled(r), isAllowed)
		for _, e := range slices.DeleteFunc(dialled(r), isAllowed) {
			forbidden = append(forbidden, e.Address)
		}
	}
	if slices.Sort(forbidden); len(forbidden) == 0 {
		return false, nil
	}
	return leavesNone, fmt.Errorf("backend: the agent does not allow %s; add that to allow-backend on every gateway, and restart relay-agent",
		strings.Join(slices.Compact(forbidden), ", "))
}

func (a *asker) areInUse(addresses []string) bool {
	allowed := map[string]bool{}
	for _, b := range a.edge.Backends() {
		allowed[b.Address()] = !b.IsForbidden()
	}
	return !slices.ContainsFunc(addresses, func(address string) bool { return !allowed[address] })
}

// dialled leaves out the backends that are retired.
func dialled(r edge.Route) (all []pool.Entry) {
	for _, rule := range r.AllRules() {
		all = append(all, rule.Backends...)
	}
	return slices.DeleteFunc(all, func(e pool.Entry) bool { return e.Retire != 0 })
}

// loadToStart is load, for a new process. That has no last settings to keep, so it starts unless the agent forbids all of some listener's backends.
func loadToStart(args []string) (*process, error) {
	s, err := load(args)
	if err != nil {
		return nil, err
	}
	p := newProcess(edge.New(edge.Listening.Listen))
	p.settings, p.asker.anyUser, p.found = s, s.onlyCheck, p.edge.LookUp(s.routes)
	switch leavesNone, err := p.asker.check(s.routes, p.found); {
	case err == nil || leavesNone || s.onlyCheck:
		return p, err
	case errors.Is(err, errUnchecked):
		slog.Warn("serving all the same", "error", err)
	default:
		slog.Error("serving from the other backends", "error", err)
	}
	return p, nil
}
