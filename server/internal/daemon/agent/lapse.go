package agent

// The gate suspends a socket's timeouts when it keeps a segment of that socket's in. But one that has gone
// unanswered since the cut began may time out before it sends again. So as the lease lapses, each such is made to send.

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

const (
	// pokeInterval is longer than Linux leaves between two such answers.
	pokeInterval = 600 * time.Millisecond
	// The gate may take the first for a brief lapse.
	pokesPerLapse = 2
)

func spareFromLapses(ctx context.Context, h *host.Host, layout steering.Layout, log *slog.Logger) {
	for pokes := 0; ctx.Err() == nil; {
		pause := h.Gate.LeaseLeft()
		if pause > 0 {
			pokes = 0
		} else if pause = pokeInterval; pokes < pokesPerLapse {
			pokes++
			sockets, err := h.Table.Unanswered()
			if err != nil {
				log.Warn("a cut may end connections that have a short TCP_USER_TIMEOUT", "error", err)
			}
			for _, s := range sockets {
				if layout.Steers(steering.NewFlow(s.Remote, s.Local)) && h.Gate.LeaseLeft() <= 0 {
					_ = h.Repair.RepeatSYN(s.Local, s.Remote, 0) // an open socket answers any SYN with an ACK
				}
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}
