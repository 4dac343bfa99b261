package agent

import (
	"context"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// diskPatience is short. A failing disk is a common reason to drain a host, and must not prevent that.
const diskPatience = time.Second

func (g drainGateway) SetMode(ctx context.Context, mode fleet.Mode) error {
	was := g.members.mode()
	err := g.members.setMode(ctx, mode)
	if err == nil && mode == fleet.Drained {
		g.saveMark(ctx)
	} else if mode == fleet.Drained && was == fleet.Draining {
		g.members.retract(g.mail.ctx)
	}
	return err
}

// saveMark waits until this host's disk knows that it is drained, since the power may go off next.
func (g drainGateway) saveMark(ctx context.Context) {
	patience := diskPatience
	if deadline, limited := ctx.Deadline(); limited {
		patience = min(patience, time.Until(deadline)/4)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		seen := g.members.all()
		if self, _ := seen.Named(g.name); self.Mode == fleet.Drained || !g.members.await(ctx, seen, patience) {
			break
		}
	}
	g.memory.file.Flush(ctx)
}
