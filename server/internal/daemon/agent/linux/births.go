package linux

import (
	"log/slog"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// starting is closed when births have started, or have failed to.
type starting chan struct{}

// startBirths does not wait, since an earlier agent may have left connections frozen. No service can have the agent's own port.
func startBirths(h *repair.Host, gate *datapath.Gate, log *slog.Logger) starting {
	done := make(starting)
	go func() {
		defer close(done)
		if err := h.StartBirths(wire.Port, gate.NoteNursery); err != nil {
			log.Info("connections will arrive by repair alone, which is slower", "reason", err)
		}
	}()
	return done
}

func (s starting) Close() error {
	<-s
	return nil
}
