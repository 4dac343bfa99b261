package drain

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestACancelOrAnUndrainStopsADrainThatWaitsForAMove(t *testing.T) {
	for name, stop := range map[string]func(*Drainer) error{
		"cancel": func(d *Drainer) error {
			ctx, leave := context.WithCancel(d.ctx)
			leave() // so that it waits for no straggler
			_, err := d.Cancel(ctx, "a test")
			return err
		},
		"undrain": func(d *Drainer) error { return d.Undrain(d.ctx, "a test") },
	} {
		synctest.Test(t, func(t *testing.T) {
			g := stoppingGateway{&swellingGateway{begun: time.Now(), left: map[steering.Bucket]bool{0: true}}, t.Context().Err}
			d := New(t.Context(), g, slog.New(slog.DiscardHandler))
			if _, err := d.Move(t.Context(), "a test", 3, ""); err != nil {
				t.Fatal(err)
			}
			queued := make(chan error)
			go func() { _, err := d.Drain(t.Context(), Request{}); queued <- err }()
			time.Sleep(5 * time.Second)
			if err := stop(d); err != nil {
				t.Fatal(err)
			}
			if err := <-queued; !reason.Cancelled.In(err) {
				t.Errorf("after the %s, the drain began: %v", name, err)
			}
		})
	}
}
