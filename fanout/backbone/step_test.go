package backbone_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestNothingIsRetriedOnceAStepOfTheLogsClockMayHaveExpiredItsID(t *testing.T) {
	addr := backbonetest.Start(t, backbone.DefaultRetention)
	path := backbonetest.NewPath(t, addr)
	client := backbone.NewClient(t.Context(), path.Addr())
	_, messages := follow(backbone.NewClient(t.Context(), addr))
	head(t, client)
	client.SupposeStep(time.Hour)

	path.Hold()
	failure := make(chan error)
	go func() {
		_, err := client.Publish(t.Context(), numbered(1, 1)...)
		failure <- err
	}()
	wantNumbered(t, messages, 1)
	path.Break()
	if err := <-failure; !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Publish: %v", err)
	}
	publish(t, client, numbered(2, 2)...)
}
