package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	members "github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/fleet"
)

// StandIns describe a fleet in which only the store is real. Each stand-in has a connection of its
// own, and makes a daemon's requests through the daemons' own code, but has no datapath and no client.
type StandIns struct {
	Gateways, Fronts int
	Changes, Claims  float64       // writes a second in the whole fleet: of a gateway's mode, and of new claims
	For              time.Duration // at rest, and again with those writes
}

const (
	// standInBeat is how often an agent checks its record.
	standInBeat = 500 * time.Millisecond
	// standInBuckets is how many each gateway claims, of which a write moves standInMoved.
	standInBuckets, standInMoved = 200, 16
	// mostStandIns have a descriptor for each member of the store, within a limit of 20,000.
	mostStandIns = 5200
)

// Validate says what is wrong with s.
func (s StandIns) Validate() error {
	switch {
	case s.Gateways < 1 || s.Fronts < 1 || s.Gateways+s.Fronts > mostStandIns:
		return fmt.Errorf("it takes a gateway and a front, and no more than %d in all", mostStandIns)
	case s.For <= 0 || s.Changes < 0 || s.Claims < 0 || (s.Changes+s.Claims)*standInBeat.Seconds() > float64(s.Gateways):
		return errors.New("--for must be positive, and --changes and --claims must be from 0 to two for each gateway, together")
	}
	return nil
}

type standIns struct {
	StandIns
	run     *run
	running sync.WaitGroup
	writing atomic.Bool

	requests, failed atomic.Int64

	mu   sync.Mutex
	lags lags
}

// Run starts lab f for its store, plays the fleet against that, and writes what it measured to out.
func (s StandIns) Run(ctx context.Context, f fleet.Fleet, out io.Writer) (err error) {
	defer func() { err = errors.Join(err, f.Down()) }()
	r := &run{fleet: f, progress: io.Discard}
	r.Fleet = lab.Options{Gateways: 1, Fronts: 1, Stores: 3, Workers: 1, EchoOnly: true}
	if err := r.prepare(ctx); err != nil {
		return err
	}
	defer r.store.Close()
	if err := r.machines.PowerOff(ctx, "gw1", "front1"); err != nil { // that front would find every stand-in unheard
		return err
	}
	all := &standIns{StandIns: s, run: r, lags: lags{}}
	defer all.running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	began := time.Now()
	if err := all.start(ctx); err != nil {
		return err
	}
	fmt.Fprintf(out, "stand-ins  %d gateways and %d fronts, following a store of three after %.0f s\n", s.Gateways, s.Fronts, time.Since(began).Seconds())
	if err := all.measure(ctx, "at rest", out); err != nil {
		return err
	}
	all.writing.Store(true)
	err = all.measure(ctx, "writing", out)
	all.writing.Store(false)
	sleep(ctx, 3*time.Second) // for the last claims to arrive
	all.mu.Lock()
	defer all.mu.Unlock()
	lag := all.lags.sum(s.Fronts)
	fmt.Fprintf(out, "steering   last front p50 %.0f ms, p99 %.0f; %d writes, of which %d did not reach all\n", lag.P50, lag.P99, lag.Writes, lag.Incomplete)
	return err
}

func (s *standIns) measure(ctx context.Context, name string, out io.Writer) error {
	m := meter.New(os.Getpid())
	m.Watch("load", os.Getpid())
	requests, failed := s.requests.Load(), s.failed.Load()
	c, err := s.run.metering(ctx, m, func() { sleep(ctx, s.For) })
	if err == nil {
		fmt.Fprintf(out, "%-11sstore %.1f cores, %.0f MB, sends %.1f MB/s; stand-ins %.1f cores; %d of %d requests failed\n", name,
			c.Sum("store"), c.PeakMB["store/relay-store"], c.Store.BytesSent/c.Seconds/1e6, c.Sum("load"), s.failed.Load()-failed, s.requests.Load()-requests)
	}
	return err
}

// start has all join before any follows, as in a fleet that 'relay init' has listed.
func (s *standIns) start(ctx context.Context) error {
	all := make([]*standIn, s.Gateways+s.Fronts)
	err := admin.Each(all, func(i int, _ *standIn) error {
		connection, err := s.run.dialStore()
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		if all[i] = (&standIn{standIns: s, store: connection, number: i}); i < s.Gateways {
			return insist(ctx, func() error { return all[i].join(ctx) })
		}
		return nil
	})
	if err != nil {
		return err
	}
	return admin.Each(all, func(_ int, d *standIn) error { return d.follow(ctx) })
}

// A standIn is one daemon. It is a front's if it has no registration.
type standIn struct {
	*standIns
	store        *store.Store
	number       int
	registration *store.Registration
}

func (d *standIn) name() string { return fmt.Sprint("stand-in", d.number) }

func (d *standIn) join(ctx context.Context) error {
	self := steering.Peer{Addr: netip.AddrFrom4([4]byte{198, 19, byte(d.number >> 8), byte(d.number)}), Incarnation: 1 << 62}
	registration, err := d.store.Join(ctx, store.JoinRequest{Name: d.name(), Self: self, Buckets: mostStandIns * standInBuckets})
	if err == nil {
		d.registration = registration
	}
	return err
}

// follow returns once the stand-in has read the fleet.
func (d *standIn) follow(ctx context.Context) error {
	waiting, read := context.WithTimeout(ctx, time.Minute)
	defer read()
	follower := store.Follower{Log: slog.New(slog.DiscardHandler), Apply: func(u store.Update) { read(); d.noteLags(u) }}
	if d.registration == nil {
		d.running.Go(func() { d.store.FollowSteering(ctx, mostStandIns*standInBuckets, follower) })
	} else {
		d.running.Go(func() { d.store.FollowMembers(ctx, follower) })
		d.running.Go(func() { d.beat(ctx) })
	}
	d.running.Go(func() { d.store.StayPresent(ctx, d.name()) })
	if <-waiting.Done(); errors.Is(waiting.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("%s could not read the fleet in a minute", d.name())
	}
	return ctx.Err()
}

func (d *standIn) noteLags(u store.Update) {
	for _, h := range u.Holdings {
		if c := (commit{h.Owner.Addr.String(), h.CommittedAt}); c.At != 0 {
			lag := time.Since(time.Unix(0, c.At))
			d.mu.Lock()
			d.lags[c] = append(d.lags[c], lag)
			d.mu.Unlock()
		}
	}
}

func (d *standIn) beat(ctx context.Context) {
	for sleep(ctx, rand.N(standInBeat)); ctx.Err() == nil; sleep(ctx, standInBeat) {
		d.requests.Add(1)
		err := d.request(ctx)
		if err != nil {
			d.failed.Add(1)
		}
		if errors.Is(err, store.ErrConflict) { // a write that seemed to fail has landed
			_ = d.join(ctx)
		}
	}
}

func (d *standIn) request(ctx context.Context) error {
	g, h := d.registration.Gateway, d.registration.Holdings
	switch draw := rand.Float64() * float64(d.Gateways) / standInBeat.Seconds(); {
	case !d.writing.Load() || draw >= d.Changes+d.Claims:
		return d.registration.Check(ctx)
	case draw < d.Changes:
		g.Mode = map[members.Mode]members.Mode{members.Serving: members.Draining, members.Draining: members.Serving}[g.Mode]
		h.CommittedAt = 0
		return d.registration.Write(ctx, failover.Write{Gateway: &g, Holdings: h})
	}
	claims := make([]steering.Claim, standInBuckets)
	copy(claims, h.Claims)
	for i := range claims {
		if claims[i].Bucket = steering.Bucket(d.number*standInBuckets + i); i < standInMoved || claims[i].Epoch == 0 {
			claims[i].Epoch++
		}
	}
	h.Claims, h.CommittedAt = claims, time.Now().UnixNano()
	return d.registration.Write(ctx, failover.Write{Holdings: h})
}
