package roll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

const (
	healthInterval = 200 * time.Millisecond
	// askTimeout is generous, because a gateway that misses it is passed over.
	askTimeout = 5 * time.Second
	// backendsKnownAfter is by when a worker has noticed that the hook has cut it off from its backends.
	backendsKnownAfter = 4 * time.Second
	// shutdownTime is how long a host that is likely to reboot again is left empty, though its shutdown would drain it.
	shutdownTime = 2 * time.Minute
)

// A report is what a gateway's agent said of it.
type report struct{ *wire.GatewayStatus }

// ports are those at which its servers listen for new clients. An agent of 4c1246d1 names them only in its Room.
func (r report) ports() (ports []uint16) {
	for _, port := range slices.Sorted(maps.Keys(r.GetPorts())) {
		ports = append(ports, uint16(port))
	}
	if len(ports) > 0 {
		return ports
	}
	for _, port := range slices.Sorted(maps.Keys(r.GetRoom())) {
		if !slices.Contains(r.GetFormerPorts(), port) {
			ports = append(ports, uint16(port))
		}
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
	incarnation    uint64
	listeners      uint32
	boot           string
	frontBoot      string
	checksBackends bool
}

func (t *turn) examine(ctx context.Context) (l life, host admin.Description, err error) {
	if !t.OnlyFront {
		r, err := t.ask(ctx, t.name)
		if err == nil {
			err = t.checkHealth(r)
		}
		l.checksBackends = r.GetChecksBackends()
		if l.incarnation, l.listeners, l.boot = r.GetPeer().GetIncarnation(), r.GetListeners(), r.GetBoot(); err != nil {
			return l, host, err
		}
	}
	front, err := t.checkOtherParts(ctx)
	if l.frontBoot = front.GetBoot(); err == nil && t.OnlyFront && t.Reboots && l.frontBoot == t.Boot {
		err = errors.New("it has not rebooted")
	}
	if err != nil {
		return l, host, err
	}
	roles, _ := admin.RolesOf(*t.members.Load(), t.name)
	host, err = t.fleet.Describe(ctx, roles)
	if host.Orders.Has(fleet.ByShutdown) {
		err = errors.New("it is shutting down, or its relay-drain.service was stopped and 'relay host undrain' has not run since")
	} else if host.ShutdownScheduled {
		err = errors.New("it has a shutdown scheduled; wait for that, or call it off with 'shutdown -c'")
	}
	return l, host, err
}

var errMayReboot = errors.New("it booted before its hook ended, so the hook may have asked for another reboot, and no shutdown would drain it. " +
	"Reboot it, or start its relay-drain.service; or, if the hook waits for its own reboot, leave out --reboots")

// checkNoRebootIsDue fails if nobody has said whether the hook reboots, and the host has not booted since, unless
// the hook was seen to end and a late shutdown would drain the host.
func (t *turn) checkNoRebootIsDue(boot string, exposed bool) error {
	var doubt string
	switch {
	case !t.RebootsUnsaid:
		return nil
	case t.CutShort != "" && boot == t.CutShort:
		doubt = "an earlier hook was cut short, and may still be running there"
	case exposed && boot == cmp.Or(t.Boot, boot):
		doubt = "its hook may yet reboot it, and it has no relay-drain.service to drain it then"
	default:
		return nil
	}
	return fmt.Errorf("it stays drained, since %s. Add --reboots to wait for a boot, or --reboots=false if none can come", doubt)
}

// awaitHealth returns once the host has been healthy, in one life and with the same workers, for HealthyFor.
func (t *turn) awaitHealth(ctx context.Context) error {
	var last life
	var since time.Time
	begun, warn := time.Now(), sync.OnceFunc(func() { t.say("it is given up to %v to reboot once more: %v", t.HealthTimeout, errMayReboot) })
	for giveUp := begun.Add(t.HealthTimeout); ; {
		now, host, err := t.examine(ctx)
		boot := cmp.Or(now.boot, now.frontBoot)
		if t.Reboots && t.Reached == "" && boot != "" {
			t.Reached = boot
			if err := t.record.setTurn(ctx, t.name, t.Turn); err != nil {
				return err
			}
		}
		// Such a boot may be a crash's, with the hook's reboot still to come.
		reached := t.Reboots && boot == t.Reached && !host.BootedAfter.After(cmp.Or(t.hookEnded, begun))
		exposed := !host.DrainsAtShutdown
		switch {
		case err != nil:
			last = life{}
		case now != last:
			last, since, err = now, time.Now(), errors.New("its workers keep changing")
		case reached && exposed && time.Since(begun) > t.HealthTimeout:
			return fmt.Errorf("it stays drained: %w", errMayReboot)
		case reached && exposed:
			warn()
			fallthrough
		case reached && t.MayReboot && time.Since(begun) < shutdownTime:
			giveUp = time.Now().Add(t.HealthTimeout) // that reboot gets as long as the first
		case time.Since(since) < t.HealthyFor, now.checksBackends && time.Since(begun) < backendsKnownAfter:
		default:
			return t.checkNoRebootIsDue(boot, exposed)
		}
		if err != nil && time.Now().After(giveUp) {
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
	if failing := admin.FailingPorts(r.GatewayStatus); len(failing) > 0 {
		return errors.New(failing[0])
	}
	return nil
}
