package names

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"time"
)

// otherFamily is how long one family's addresses wait for the other's. Some servers never answer for the one that a name lacks.
const otherFamily = time.Second

var (
	networks = [2]string{"ip4", "ip6"}

	errNoAddress = errors.New("it has no address")
	errPending   = errors.New("no answer yet")
)

// A Resolver answers one question at a time, since an answer to several hides which of them failed.
type Resolver interface {
	// FullNames returns what a host may stand for, in the order of the search.
	FullNames(host string) []string
	// LookUp returns the addresses in "ip4" or "ip6". An error is no answer: if the server says that there are none, it is nil.
	LookUp(ctx context.Context, network, fullName string) ([]netip.Addr, error)
}

// A looker is one goroutine's knowledge of a host.
type looker struct {
	Resolver
	host    string
	changed func([]netip.Addr)

	fullName string // that has answered
	families [2][]netip.Addr
	addrs    []netip.Addr // of both
	failing  bool
}

type answer struct {
	addrs []netip.Addr
	err   error
}

// look never goes past the full name that has answered, since a later one is another domain's host. An earlier one may come to exist.
func (l *looker) look(ctx context.Context) {
	search := l.FullNames(l.host)
	if at := slices.Index(search, l.fullName); at >= 0 {
		search = search[:at+1]
	}
	var failure error
	for _, full := range search {
		found, err := l.ask(ctx, full)
		if found {
			l.failing = false
			return
		}
		failure = cmp.Or(err, failure)
	}
	if !l.failing && ctx.Err() == nil {
		slog.Warn("cannot look up a backend; its last addresses serve", "name", l.host, "addresses", l.addrs, "error", cmp.Or(failure, errNoAddress))
	}
	l.failing = true
}

// ask takes a full name's addresses, if it has any.
func (l *looker) ask(ctx context.Context, full string) (found bool, _ error) {
	answers, came := [2]answer{{err: errPending}, {err: errPending}}, [2]chan answer{}
	for i, network := range networks {
		came[i] = make(chan answer, 1)
		go func(to chan<- answer) {
			addrs, err := l.LookUp(ctx, network, full)
			to <- answer{usable(addrs), err}
		}(came[i])
	}
	var impatient <-chan time.Time
	for came[0] != nil || came[1] != nil {
		select {
		case answers[0] = <-came[0]:
			came[0] = nil
		case answers[1] = <-came[1]:
			came[1] = nil
		case <-impatient:
			l.take(full, answers)
		}
		if !found && len(answers[0].addrs)+len(answers[1].addrs) > 0 {
			found, impatient = true, time.After(otherFamily)
		}
	}
	if found {
		l.take(full, answers)
	}
	return found, cmp.Or(answers[0].err, answers[1].err)
}

// take keeps the addresses of a family that has no answer, if they are this full name's.
func (l *looker) take(full string, answers [2]answer) {
	for i, a := range answers {
		if a.err == nil || full != l.fullName {
			l.families[i] = a.addrs
		}
	}
	l.fullName = full
	all := slices.Concat(l.families[:]...)
	slices.SortFunc(all, netip.Addr.Compare)
	if all = slices.Compact(all); !slices.Equal(all, l.addrs) {
		slog.Info("a backend's name has new addresses", "name", l.host, "as", full, "addresses", all)
		l.addrs = all
		l.changed(all)
	}
}

func usable(addrs []netip.Addr) (kept []netip.Addr) {
	for _, addr := range addrs {
		if addr = addr.Unmap(); !addr.IsUnspecified() { // that is a filter's way to say no, and would reach this host
			kept = append(kept, addr)
		}
	}
	return kept
}
