package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net/netip"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	members "github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/planner"
	"github.com/tidewater/relay/server/internal/ops/labaccess"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/fleet"
)

// StandIns describe a fleet in which only the store and the planners are real. Each stand-in has a connection of its
// own, and makes a daemon's requests through the daemons' own code, but has no datapath and no client.
type StandIns struct {
	Gateways, Fronts int
	Rolled, Parallel int           // gateways that take a turn, and how many at once
	For              time.Duration // at rest
}

// mostStandIns have a descriptor for each member of the store, within a limit of 20,000.
const mostStandIns = 5200

const bootsAtOnce = 64

// Validate says what is wrong with s.
func (s StandIns) Validate() error {
	switch {
	case s.Gateways < 6 || s.Fronts < 1 || s.Gateways+s.Fronts > mostStandIns:
		return fmt.Errorf("it takes six gateways and a front, and no more than %d in all", mostStandIns)
	case s.For <= 0 || s.Rolled < 1 || s.Rolled > s.Gateways || s.Parallel < 1 || s.Parallel > s.Gateways/2:
		return errors.New("--for must be positive, --rolled from 1 to --gateways, and --parallel from 1 to half of those")
	}
	return nil
}

type standIns struct {
	StandIns
	run      *run
	out      io.Writer
	layout   steering.Layout
	gateways []*standInGateway
	fronts   []*standInFront
	running  sync.WaitGroup

	checks, failed atomic.Int64
	sentAtRest     float64 // bytes a second

	mu       sync.Mutex
	lags     lags
	planners []*planner.Planner
}

// Run starts lab f for its store, plays the fleet against that, and writes what it measured to out.
func (s StandIns) Run(ctx context.Context, f fleet.Fleet, out io.Writer) (err error) {
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // one collector does the work of thousands, on the store's cores
	defer func() { err = errors.Join(err, f.Down()) }()
	r := &run{fleet: f, progress: io.Discard}
	r.Fleet = lab.Options{Gateways: 1, Fronts: 1, Stores: 3, Workers: 1, EchoOnly: true}
	if err := r.prepare(ctx); err != nil {
		return err
	}
	defer r.store.Close()
	all := &standIns{StandIns: s, run: r, out: out, layout: r.layout, lags: lags{}}
	defer all.running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if err := all.found(ctx); err != nil {
		return err
	}
	fmt.Fprintf(out, "%d gateways, %d fronts and %d buckets, on a store of three\n", s.Gateways, s.Fronts, all.layout.Buckets)
	for _, phase := range []func(context.Context) error{all.join, all.rest, all.roll, all.warnASixth, all.loseASixth} {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	return nil
}

// found puts the stand-ins' fleet in the place of the lab's own, as 'relay init' would.
func (s *standIns) found(ctx context.Context) error {
	if err := errors.Join(s.run.machines.PowerOff(ctx, "gw1", "front1"), s.emptyStore(ctx)); err != nil {
		return err
	}
	s.layout.Buckets = 1 << min(bits.Len(uint(2048*s.Gateways-1)), 20)
	var records []members.Gateway
	var owners []steering.Peer
	for i := range s.Gateways {
		self := steering.Peer{Addr: netip.AddrFrom4([4]byte{198, 19, byte(i >> 8), byte(i)}), Incarnation: members.NeverBooted}
		g := &standInGateway{all: s, name: fmt.Sprint("gateway", i), self: self}
		s.gateways, owners = append(s.gateways, g), append(owners, self)
		records = append(records, members.Gateway{Name: g.name, Peer: self, Mode: members.Serving, Life: members.Alive})
	}
	for i := range s.Fronts {
		self := members.Front{Name: fmt.Sprint("front", i), Addr: netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}), Mode: members.Serving}
		s.fronts = append(s.fronts, &standInFront{all: s, self: self})
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return s.run.store.Init(ctx, s.layout, records, placement.Deal(s.layout.Buckets, owners))
}

func (s *standIns) emptyStore(ctx context.Context) error {
	access, err := labaccess.Read(s.run.fleet.Name)
	if err != nil {
		return err
	}
	id, err := pki.Load(access.Certs)
	if err != nil {
		return err
	}
	member, err := store.Dial(access.Stores[0], id, access.Dial)
	if err != nil {
		return err
	}
	defer member.Close()
	return insist(ctx, func() error { _, err := member.Delete(ctx, "/relay/", clientv3.WithPrefix()); return err })
}

// measure runs a phase, and reports what it cost.
func (s *standIns) measure(ctx context.Context, name string, phase func() error) (Cost, error) {
	m := meter.New(os.Getpid())
	m.Watch("load", os.Getpid())
	checks, failed, censuses := s.checks.Load(), s.failed.Load(), s.censuses()
	var failure error
	c, err := s.run.metering(ctx, m, func() { failure = phase() })
	if err == nil {
		fmt.Fprintf(s.out, "%-9s%.1f s; the store took %.1f cores and %.0f MB, and sent %.1f MB; the stand-ins took %.1f cores; %d of %d checks failed; %d censuses\n", name,
			c.Seconds, c.Sum("store"), c.PeakMB["store/relay-store"], c.Store.BytesSent/1e6, c.Sum("load"), s.failed.Load()-failed, s.checks.Load()-checks, s.censuses()-censuses)
	}
	return c, errors.Join(failure, err)
}

// censuses counts those of every boot.
func (s *standIns) censuses() (n uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.planners {
		n += p.Censuses()
	}
	return n
}

func (s *standIns) join(ctx context.Context) error {
	_, err := s.measure(ctx, "join", func() error {
		if err := bootAll(ctx, s.fronts); err != nil {
			return err
		}
		return bootAll(ctx, s.gateways)
	})
	return err
}

// bootAll gives up at the first that fails, and says how many had booted.
func bootAll[T interface{ boot(context.Context) error }](ctx context.Context, daemons []T) error {
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(bootsAtOnce)
	var booted atomic.Int64
	for _, d := range daemons {
		group.Go(func() (err error) {
			if err = failed.Err(); err == nil {
				err = d.boot(ctx)
			}
			if err != nil {
				return fmt.Errorf("after %d had booted: %w", booted.Load(), err)
			}
			booted.Add(1)
			return nil
		})
	}
	return group.Wait()
}

func (s *standIns) rest(ctx context.Context) error {
	// Each daemon glances at the store once after its boot, when its turn comes.
	sleep(ctx, 7*time.Second+time.Duration(s.Gateways)*time.Second/placement.PlanningAgents)
	c, err := s.measure(ctx, "at rest", func() error { sleep(ctx, s.For); return ctx.Err() })
	s.sentAtRest = c.Store.BytesSent / c.Seconds
	return err
}
