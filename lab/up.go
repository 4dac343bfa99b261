package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/ops/labaccess"
)

const (
	upTimeout        = 2 * time.Minute
	upTimeoutPerNode = time.Second
)

// Up builds a lab, and returns when its services answer. The fleet outlives
// the caller. If Up fails or ctx ends first, nothing is left.
func Up(ctx context.Context, o Options) (*Lab, error) {
	o, err := o.complete()
	if err != nil {
		return nil, err
	}
	_ = exec.CommandContext(ctx, "modprobe", "-a", "ip_tables", "ip6_tables").Run() // as relay-agent.service does; they may be built in
	l := newLab(o)
	unlock, err := l.claimName(ctx)
	if err != nil {
		return nil, err
	}
	defer unlock()

	limit := upTimeout + time.Duration(len(l.nodes))*upTimeoutPerNode
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("not ready after %v", limit))
	defer cancel()
	if err := l.build(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("lab %s did not come up: %w", o.Name, err), l.remove())
	}
	return l, nil
}

// claimName locks an empty directory for the lab. It clears away what a
// crashed Up or a reboot of the host left there, but never a working lab.
func (l *Lab) claimName(ctx context.Context) (unlock func(), err error) {
	for {
		if err := os.MkdirAll(l.Dir(), 0o755); err != nil {
			return nil, fmt.Errorf("the lab needs root: %w", err)
		}
		unlock, err := lockDir(ctx, l.Dir(), unix.LOCK_EX)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		if entries, _ := os.ReadDir(l.Dir()); len(entries) == 0 {
			return unlock, nil
		}
		if exists(l.optionsFile()) && l.router.Running() {
			err = fmt.Errorf("lab %s is already up; end it with 'relay lab down --name %[1]s'", l.options.Name)
		} else {
			err = l.remove()
		}
		unlock()
		if err != nil {
			return nil, err
		}
	}
}

func (l *Lab) build(ctx context.Context) error {
	steps := []func(context.Context) error{l.issueCertificates, l.buildNetwork, l.makeLogSecret, l.writeEdgeSettings, l.startStores, l.startPublishing, l.startFleet, l.AwaitRoutes, l.awaitServices}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	access := labaccess.Access{Stores: strings.Split(l.storeList(), ","), Certs: l.operatorCerts(), Netns: l.backbone.machine.NetnsPath()}
	if err := access.Write(l.options.Name); err != nil {
		return err
	}
	// Written last: a lab that has it was once whole.
	text, err := json.Marshal(l.options)
	if err != nil {
		return err
	}
	return os.WriteFile(l.optionsFile(), text, 0o644)
}

func (l *Lab) buildNetwork(ctx context.Context) error {
	if err := l.router.Boot(); err != nil {
		return err
	}
	if err := l.router.Configure(); err != nil {
		return fmt.Errorf("router: %w", err)
	}
	if err := l.startEdge(); err != nil {
		return err
	}
	return inParallel(ctx, append(slices.Clone(l.nodes), l.backbone), func(_ context.Context, n node) error { return l.powerOn(n) })
}

// startStores starts what everything else needs: the stores, with the fleet's
// layout in them, and the backbone.
func (l *Lab) startStores(ctx context.Context) error {
	backbone, err := l.startDaemon(l.backbone, l.backbone.role)
	if err != nil {
		return err
	}
	daemons := []startup{backbone}
	for _, n := range l.withRole(Store) {
		daemon, err := l.startDaemon(n, Store)
		if err != nil {
			return err
		}
		daemons = append(daemons, daemon)
	}
	if err := awaitAll(ctx, daemons); err != nil {
		return err
	}
	initializer, err := l.backbone.machine.Start(l.initProgram())
	if err != nil {
		return err
	}
	return awaitSuccess(ctx, initializer)
}

// wave is how many gateways boot together. Hundreds would leave the store no CPU, and each would give up on it.
const wave = 32

// startFleet waits for the fronts only once gateways have started, since each may need the other in order to be ready.
func (l *Lab) startFleet(ctx context.Context) error {
	daemons, err := l.startDaemons(ctx, l.withRole(Front), Front)
	if err != nil {
		return err
	}
	for gateways := range slices.Chunk(l.withRole(Gateway), wave) {
		agents, err := l.startDaemons(ctx, gateways, Gateway)
		if err != nil {
			return err
		}
		if err := awaitAll(ctx, append(daemons, agents...)); err != nil {
			return err
		}
		daemons = nil
		if err := inParallel(ctx, gateways, l.awaitWorkers); err != nil {
			return err
		}
	}
	return nil
}

func (l *Lab) startDaemons(ctx context.Context, nodes []node, role Role) (daemons []startup, err error) {
	var mu sync.Mutex
	err = inParallel(ctx, nodes, func(_ context.Context, n node) error {
		daemon, err := l.startDaemon(n, role)
		mu.Lock()
		defer mu.Unlock()
		daemons = append(daemons, daemon)
		return err
	})
	return daemons, err
}

func (l *Lab) awaitWorkers(ctx context.Context, n node) error {
	workers, err := l.startWorkers(n)
	if err != nil {
		return err
	}
	return awaitAll(ctx, workers)
}

// inParallel calls fn for each node, a few at a time, until one fails or ctx ends.
func inParallel(ctx context.Context, nodes []node, fn func(context.Context, node) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.NumCPU())
	for _, n := range nodes {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return fn(ctx, n)
		})
	}
	return group.Wait()
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
