package agent

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/daemon/agent/member"
)

// reincarnate wipes a gateway that the fleet took for dead, as a reboot would.
// The gate is retired, so nothing of this is heard outside, and an agent that
// finds it so starts here again.
func reincarnate(gate host.Lease, table host.SocketTable, layout steering.Layout, log *slog.Logger) error {
	log.Warn("the fleet has declared this gateway dead, so it drops its connections and starts again", "incarnation", gate.Incarnation())
	// Routes go first, so that no packet arrives to make another socket.
	err := gate.Clear()
	if err == nil {
		err = destroySockets(newDestroyer(table, log), layout)
	}
	if err == nil {
		err = gate.Reincarnate()
	}
	if err != nil {
		return fmt.Errorf("start again after being taken for dead: %w", err)
	}
	return member.ErrNewIncarnation
}

// destroySockets looks again until it finds none, since a listing can miss a
// socket while others come and go. One that is slow to end is fenced for good, and can be left.
func destroySockets(d *destroyer, layout steering.Layout) error {
	defer d.finish()
	slow := map[steering.Flow]bool{}
	for range 10 {
		sockets, err := d.table.List()
		if err != nil {
			return err
		}
		found := false
		for _, s := range sockets {
			if f := steering.NewFlow(s.Remote, s.Local); layout.Steers(f) && !slow[f] {
				gone, failed := d.destroy(f)
				found, slow[f], err = true, !gone, errors.Join(err, failed)
			}
		}
		if err != nil || !found {
			return err
		}
	}
	return errors.New("sockets on the VIPs keep appearing")
}
