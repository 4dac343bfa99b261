package agent

import (
	"context"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

// watchCuts tells the Node which gateways some front cannot hear, while a drain waits for a handshake.
func watchCuts(ctx context.Context, s *store.Store, mail mailbox) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if ask(mail, (*handoff.Node).DrainAwaitsHandshakes) {
			mail.post(readCuts(ctx, s))
		}
	}
}

// readCuts finds none if the store does not answer.
func readCuts(ctx context.Context, s *store.Store) (cut handoff.CutFromAFront) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	evidence, _ := s.Evidence(ctx)
	for _, report := range evidence.Fronts {
		if report != nil {
			for _, gateway := range report.Silent {
				cut.Gateways = append(cut.Gateways, gateway.Addr)
			}
		}
	}
	return cut
}
