package backbone_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
)

func TestARouterTellsOfAStepThatItsClientMissed(t *testing.T) {
	t.Parallel()
	url, _ := runStock(t, stock(t, true))
	check(t, create(t, url))
	router, client := backbone.NewClient(t.Context(), url), backbone.NewClient(t.Context(), url)
	check(t, router.Route(t.Context()))
	clock, err := client.NewClock(t.Context())
	check(t, err)
	publish(t, client, numbered(1, 1)...)
	now := clock.Now()
	router.SupposeUndoneStep(time.Hour)
	publish(t, client, numbered(1, 2)...)
	if least, most, err := clock.HeadAt(t.Context(), now, 0, 2); least != 0 || most != 2 {
		t.Errorf("the head was from %d to %d: %v", least, most, err)
	}
}
