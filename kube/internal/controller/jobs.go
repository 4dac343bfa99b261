package controller

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

// A job is what takes too long for a loop. It is run again for as long as it is wanted.
type job func(context.Context) error

type jobKind string

const (
	founding jobKind = "create the fleet"
	draining jobKind = "drain"
	removing jobKind = "remove"
)

type jobName struct {
	kind jobKind
	host host
}

type jobs struct {
	mu      sync.Mutex
	running map[jobName]context.CancelFunc
	done    sync.WaitGroup
}

// run starts those that are not running, and stops the drains that are no longer wanted.
// The others run on, since each stops being wanted halfway through.
func (j *jobs) run(ctx context.Context, wanted map[jobName]job) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.running == nil {
		j.running = map[jobName]context.CancelFunc{}
	}
	for name, cancel := range j.running {
		if name.kind == draining && wanted[name] == nil {
			cancel()
		}
	}
	for name, do := range wanted {
		if j.running[name] != nil {
			continue
		}
		ctx, cancel := context.WithCancel(ctx)
		j.running[name] = cancel
		j.done.Go(func() {
			defer j.forget(name)
			if err := do(ctx); err != nil && ctx.Err() == nil {
				slog.Warn("could not "+string(name.kind)+"; trying again", "node", name.host.name, "error", err)
			}
			select { // what it has done takes a moment to show
			case <-ctx.Done():
			case <-time.After(retryEvery):
			}
		})
	}
}

func (j *jobs) forget(name jobName) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.running[name]()
	delete(j.running, name)
}

func (j *jobs) has(name jobName) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.running[name] != nil
}

func (j *jobs) hosts(kind jobKind) (hosts []host) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for name := range j.running {
		if name.kind == kind {
			hosts = append(hosts, name.host)
		}
	}
	return hosts
}
