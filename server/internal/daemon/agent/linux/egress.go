package linux

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/nic"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// legRoutes keeps legs on the gate's link. Other links have a fence too, but it goes up a second after they
// appear, another program can run ahead of it, and no handoff tries it. A route can change at any
// time and is each host's own, so it is checked whenever a leg is dialled, dumped or restored.
type legRoutes struct {
	routes *nic.Routes
	layout steering.Layout
}

// agentsUID owns the sockets that the agent makes, until they go to a worker.
var agentsUID = uint32(unix.Geteuid())

func (r legRoutes) check(local, remote netip.AddrPort, uid uint32) error {
	if !r.layout.IsLeg(steering.NewFlow(remote, local)) {
		return nil
	}
	if err := r.routes.Check(local, remote, uid); err != nil {
		return fmt.Errorf("a connection to a backend is refused (see 'relay doctor'): %w", err)
	}
	return nil
}

// checkSocket passes one that has ended, since that sends nothing.
func (r legRoutes) checkSocket(fd int) error {
	if len(r.layout.Egress) == 0 {
		return nil
	}
	if peer, _ := unix.Getpeername(fd); peer == nil {
		return nil
	}
	local, remote, err := repair.Ends(fd)
	var stat unix.Stat_t
	if err == nil {
		err = unix.Fstat(fd, &stat)
	}
	if err != nil {
		return err
	}
	return r.check(local, remote, stat.Uid)
}

func (r linuxRepair) Dump(fd int, o repair.DumpOptions) (*repair.Snapshot, error) {
	if err := r.legs.checkSocket(fd); err != nil {
		return nil, err
	}
	return r.Host.Dump(fd, o)
}

func (r linuxRepair) Restore(s *repair.Snapshot, age time.Duration) (int, error) {
	if local, remote := s.Ends(); !s.Ended {
		if err := r.legs.check(local, remote, agentsUID); err != nil {
			return -1, err
		}
	}
	return r.Host.Restore(s, age)
}

type linuxEgress struct {
	repairer *repair.Host
	legs     legRoutes
}

func (e linuxEgress) Connect(ctx context.Context, f steering.Flow, prepare ...func(fd int)) (int, error) {
	if err := e.legs.check(f.Service, f.Client, agentsUID); err != nil {
		return -1, err
	}
	return e.repairer.Dial(ctx, f.Service, f.Client, datapath.MarkDial, prepare...)
}

// Search makes its numbers up, and only the gate keeps them from a live leg.
func (e linuxEgress) Search(f steering.Flow) error {
	if err := e.legs.check(f.Service, f.Client, agentsUID); err != nil {
		return err
	}
	return e.repairer.Provoke(f.Service, f.Client, datapath.MarkSearch)
}

func (linuxEgress) Blocks(f steering.Flow) bool {
	return repair.FirewallStops(f.Service, f.Client, datapath.MarkRehearsal)
}
