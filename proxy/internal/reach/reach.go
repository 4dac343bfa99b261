// Package reach tells the agent whether a proxy reaches any of its backends. A gateway
// whose proxy does not is given no buckets, and lends those that it has to gateways whose proxies do.
package reach

import (
	"context"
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

// A Watcher speaks for one listener. Its zero value is ready to use.
type Watcher struct {
	mu       sync.Mutex
	watching bool
}

// Watch tells ln's agent again and again whether any of the checks passes, until ctx ends. It does not wait.
// The last call's context must have ended, and its answer stands until there is a new one. With no checks, nothing is claimed.
func (w *Watcher) Watch(ctx context.Context, ln relay.Listener, checks ...Check) {
	if base, ok := worker.Beneath(ln).(interface{ SetReachesBackend(*bool) }); ok {
		w.watch(ctx, base.SetReachesBackend, checks)
	}
}

func (w *Watcher) watch(ctx context.Context, tell func(*bool), checks []Check) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if ctx.Err() != nil {
		return
	}
	if len(checks) == 0 {
		w.watching = false
		tell(nil)
		return
	}
	if !w.watching {
		w.watching = true
		tell(new(false))
	}
	go keepChecking(ctx, checks, func(reaches bool) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if ctx.Err() == nil {
			tell(&reaches)
		}
	})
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
