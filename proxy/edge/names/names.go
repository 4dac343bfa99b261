// Package names keeps the addresses of backends' names, so that no client waits for DNS or fails with it.
//
//	names.go    who follows which name
//	look.go     what one look-up may change
//	system.go   the host's resolver
package names

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// interval is between look-ups. Package net does not say how long an answer holds.
	interval = 5 * time.Second
	// retry takes its place while a name has no address.
	retry = time.Second
	// firstWait bounds [Follower.Await]. It outlasts one query that is never answered, by resolv.conf's defaults.
	firstWait = 15 * time.Second
)

// A Book looks each name up for as long as anybody follows it. Its zero value is ready to use.
type Book struct {
	Resolver Resolver // nil for the system's

	mu    sync.Mutex
	names map[string]*name
}

type name struct {
	host  string
	tried context.Context // ends with its first addresses, or its first look-up
	stop  context.CancelFunc

	// Under the book's lock.
	addrs     []netip.Addr
	followers map[*Follower]struct{}
}

// A Follower is one use of a name.
type Follower struct {
	book    *Book
	name    *name
	changed func()
}

// Follow does not wait. It calls changed from another goroutine, whenever the addresses have changed.
func (b *Book) Follow(host string, changed func()) *Follower {
	b.mu.Lock()
	defer b.mu.Unlock()
	host = strings.ToLower(host)
	if b.names == nil {
		b.names = map[string]*name{}
	}
	if b.names[host] == nil {
		b.names[host] = b.begin(host)
	}
	f := &Follower{b, b.names[host], changed}
	f.name.followers[f] = struct{}{}
	return f
}

func (b *Book) begin(host string) *name {
	ctx, stop := context.WithCancel(context.Background())
	first, tried := context.WithTimeout(ctx, firstWait)
	n := &name{host: host, tried: first, stop: stop, followers: map[*Follower]struct{}{}}
	l := &looker{Resolver: b.Resolver, host: host, changed: func(addrs []netip.Addr) { b.set(n, addrs); tried() }}
	if l.Resolver == nil {
		l.Resolver = System{"/etc/resolv.conf"}
	}
	go func() {
		for ctx.Err() == nil {
			l.look(ctx)
			tried()
			pause := interval
			if len(l.addrs) == 0 {
				pause = retry
			}
			select {
			case <-ctx.Done():
			case <-time.After(pause):
			}
		}
	}()
	return n
}

func (b *Book) set(n *name, addrs []netip.Addr) {
	b.mu.Lock()
	n.addrs = addrs
	followers := slices.Collect(maps.Keys(n.followers))
	b.mu.Unlock()
	for _, f := range followers {
		f.changed()
	}
}

// Addrs are sorted. Once there is one, there always is.
func (f *Follower) Addrs() []netip.Addr {
	f.book.mu.Lock()
	defer f.book.mu.Unlock()
	return f.name.addrs
}

// Await waits for the name's first look-up, if that is still under way.
func (f *Follower) Await(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-f.name.tried.Done():
	}
}

// Stop forgets the name, if this was its last follower.
func (f *Follower) Stop() {
	f.book.mu.Lock()
	defer f.book.mu.Unlock()
	if delete(f.name.followers, f); len(f.name.followers) == 0 && f.book.names[f.name.host] == f.name {
		f.name.stop()
		delete(f.book.names, f.name.host)
	}
}
