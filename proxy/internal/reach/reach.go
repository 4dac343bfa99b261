// Package reach tells the agent whether a proxy reaches any of its backends. A gateway
// whose proxy does not is given no buckets, and lends those that it has to gateways whose proxies do.
// One that misses only some route's keeps its buckets, and is given none by a gateway that reaches those.
package reach

import (
	"context"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/proxy/internal/awake"
)

// The interval and the timeout add up to what the worker protocol allows. They are the same on every
// gateway, whatever its settings, so that all learn of a backend's outage and of its end at about the same time.
const (
	interval = time.Second
	// timeout lets one SYN be lost.
	timeout = 2 * time.Second
	// retry is short, and random, so that a backend which flaps never seems down for long to one gateway alone.
	retry = 400 * time.Millisecond
	// headStart is how long a backend has before the others are tried too.
	headStart = 100 * time.Millisecond
)

// A Check returns nil if it reaches its backend.
type Check func(context.Context) error

// Routes are the checks of each list of backends, by a name that is the same on every gateway.
type Routes map[string][]Check

// An agent is told what a Watcher finds.
type agent interface {
	SetReachesBackend(*bool)
	SetRoutes(reached, missed uint64)
}

// A Watcher speaks for one listener. Its zero value is ready to use.
type Watcher struct {
	mu       sync.Mutex
	watching bool
	reached  map[string]bool // by route, once it has been checked
}

// Watch tells ln's agent again and again of which routes any check passes, until ctx ends. It does not wait.
// The last call's context must have ended, and its answer stands until there is a new one. With no routes, nothing is claimed.
func (w *Watcher) Watch(ctx context.Context, ln relay.Listener, routes Routes) {
	if base, ok := worker.Beneath(ln).(agent); ok {
		w.watch(ctx, base, routes)
	}
}

func (w *Watcher) watch(ctx context.Context, to agent, routes Routes) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if ctx.Err() != nil {
		return
	}
	maps.DeleteFunc(w.reached, func(name string, _ bool) bool { return routes[name] == nil })
	if len(routes) == 0 {
		w.watching = false
		to.SetRoutes(0, 0)
		to.SetReachesBackend(nil)
		return
	}
	if !w.watching {
		w.watching, w.reached = true, map[string]bool{}
		to.SetReachesBackend(new(false))
	}
	for name, checks := range routes {
		first := true
		go keepChecking(ctx, checks, func(reaches bool) {
			w.mu.Lock()
			defer w.mu.Unlock()
			if ctx.Err() == nil && (first || w.reached[name] != reaches) {
				first, w.reached[name] = false, reaches
				w.tell(to, routes)
			}
		})
	}
}

// tell counts a route that has yet to be checked as missed.
func (w *Watcher) tell(to agent, routes Routes) {
	var reached, missed uint64
	for name := range routes {
		if bit := uint64(1) << (crc32.ChecksumIEEE([]byte(name)) % 64); w.reached[name] {
			reached |= bit
		} else {
			missed |= bit
		}
	}
	if reached != 0 || len(w.reached) == len(routes) {
		to.SetRoutes(reached, missed)
		to.SetReachesBackend(new(reached != 0))
	}
}

func keepChecking(ctx context.Context, checks []Check, report func(reaches bool)) {
	for last := 0; ; {
		passed, pause := firstToPass(ctx, checks, last), interval
		if report(passed >= 0); passed >= 0 {
			last = passed
		} else {
			pause = retry/2 + rand.N(retry/2)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// firstToPass returns -1 if none does. The favourite usually spares the rest.
func firstToPass(ctx context.Context, checks []Check, favourite int) int {
	ctx, cancel := awake.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan int, len(checks))
	for i, check := range checks {
		go func() {
			if i != favourite {
				select {
				case <-ctx.Done():
				case <-time.After(headStart):
				}
			}
			if ctx.Err() != nil || check(ctx) != nil {
				i = -1
			}
			results <- i
		}()
	}
	for range checks {
		if i := <-results; i >= 0 {
			return i
		}
	}
	return -1
}

// Knock checks that something listens at address. On Linux it resets the handshake
// in place of its last ACK, so the backend has no connection to accept, count or log.
func Knock(address string) Check {
	return func(ctx context.Context) error {
		conn, err := (&net.Dialer{Control: holdLastAck, KeepAlive: -1}).DialContext(ctx, "tcp", address)
		if err == nil {
			_ = conn.Close()
		}
		return err
	}
}
