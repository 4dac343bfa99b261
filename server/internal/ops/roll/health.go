package roll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
)

const (
	healthInterval = 200 * time.Millisecond
	// askTimeout is generous, because a gateway that misses it is passed over.
	askTimeout = 5 * time.Second
	// shutdownTime is how long a host may look healthy after it was told to reboot. systemd gives a unit 90 s to stop.
	shutdownTime = 2 * time.Minute
)

// A report is what a gateway's agent said of it.
type report struct{ *wire.GatewayStatus }

func (r report) ports() (ports []uint16) {
	for _, port := range slices.Sorted(maps.Keys(r.GetRoom())) {
		ports = append(ports, uint16(port))
	}
	return ports
}

func (r *roll) ask(ctx context.Context, name string) (report, error) {
	g, _ := r.members.Load().Named(name)
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	s, err := r.fleet.Ask(ctx, g)
	return report{s}, err
}

// A life is what must stay the same for a host to count as healthy.
type life struct {
	incarnation uint64
	listeners   uint32
	boot        string
	frontBoot   string
}

func (t *turn) examine(ctx context.Context) (l life, err error) {
	if !t.OnlyFront {
		r, err := t.ask(ctx, t.name)
		if err == nil {
			err = t.checkHealth(r)
		}
		if l.incarnation, l.listeners, l.boot = r.GetPeer().GetIncarnation(), r.GetListeners(), r.GetBoot(); err != nil {
			return l, err
		}
	}
	front, err := t.checkOtherParts(ctx)
	if l.frontBoot = front.GetBoot(); err == nil && t.OnlyFront && t.Reboots && l.frontBoot == t.Boot {
		err = errors.New("it has not rebooted")
	}
	return l, err
}

// awaitHealth returns once the host has been healthy, in one life and with the same workers, for HealthyFor.
func (t *turn) awaitHealth(ctx context.Context) error {
	var last life
	var since time.Time
	var first string // of the boots that have answered, the only one that the hook can have reached
	for begun := time.Now(); ; {
		now, err := t.examine(ctx)
		boot := cmp.Or(now.boot, now.frontBoot)
		first = cmp.Or(first, boot)
		switch {
		case err != nil:
			last = life{}
		case now != last:
			last, since, err = now, time.Now(), errors.New("its workers keep changing")
		case t.MayReboot && boot == first && time.Since(begun) < shutdownTime:
		case time.Since(since) >= t.HealthyFor:
			return nil
		}
		if err != nil && time.Since(begun) > t.HealthTimeout {
			return fmt.Errorf("it was not healthy within %v, and stays drained: %w", t.HealthTimeout, err)
		}
		if err := sleep(ctx, healthInterval); err != nil {
			return err
		}
	}
}

// rebooted needs more than a new incarnation, which a gateway also gets if it is wrongly taken for dead.
func (t *turn) rebooted(r report) bool {
	return r.GetPeer().GetIncarnation() != t.Incarnation && (t.Boot == "" || r.GetBoot() != t.Boot)
}

func (t *turn) checkHealth(r report) error {
	g, _ := t.members.Load().Named(t.name)
	switch incarnation := r.GetPeer().GetIncarnation(); {
	case t.Reboots && !t.rebooted(r):
		return errors.New("it has not rebooted")
	case r.GetMode() == "" || g.Incarnation != incarnation || g.Down():
		return errors.New("it has not joined the fleet")
	case !r.GetLeased():
		return errors.New("it has no lease, since no front answers it")
	}
	for _, port := range t.Ports {
		if !slices.Contains(r.ports(), port) {
			return fmt.Errorf("it has no worker for port %d", port)
		}
	}
	return nil
}
