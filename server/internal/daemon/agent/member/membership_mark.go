package member

import (
	"context"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// diskPatience is short. A failing disk is a common reason to drain a host, and must not prevent that.
const diskPatience = time.Second

// A Mark is the gateway's mode, in the store and on this host's disk.
type Mark struct {
	Life    context.Context // the agent's
	Name    string
	Members *Membership
	Memory  *Memory
}

// SetMode returns once the store has the mode.
func (m Mark) SetMode(ctx context.Context, mode fleet.Mode) error {
	was := m.Members.Mode()
	err := m.Members.setMode(ctx, mode)
	if err == nil && mode == fleet.Drained {
		m.saveMark(ctx)
	} else if mode == fleet.Drained && was == fleet.Draining {
		m.Members.retract(m.Life)
	}
	return err
}

// saveMark waits until this host's disk knows that it is drained, since the power may go off next.
func (m Mark) saveMark(ctx context.Context) {
	patience := diskPatience
	if deadline, limited := ctx.Deadline(); limited {
		patience = min(patience, time.Until(deadline)/4)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		seen := m.Members.All()
		if self, _ := seen.Named(m.Name); self.Mode == fleet.Drained || !m.Members.Await(ctx, seen, patience) {
			break
		}
	}
	m.Memory.Flush(ctx)
}
