package backbone_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

// The path takes over 3 s for the message.
func TestALargeAnswerThatIsSlowToArriveBreaksNoLink(t *testing.T) {
	t.Parallel()
	for name, own := range map[string]bool{"embedded": false, "your own": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &site{t: t, own: own, addr: netip.AddrPortFrom(backbonetest.Host(), 0), dir: t.TempDir()}
			s.start()
			defer s.stop()
			const size = 500 << 10
			publish(t, s.client(), backbone.Publication{ID: "large", Topic: "news", Payload: make([]byte, size)})
			path := backbonetest.NewPath(t, s.addr.String())
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			client := backbone.NewClient(ctx, path.Addr())
			head(t, client)
			path.Delay(200 * time.Millisecond)
			if page, err := client.Fetch(ctx, 0); err != nil || len(page) != 1 || len(page[0].Payload) != size {
				t.Errorf("got %d messages, and %v", len(page), err)
			}
		})
	}
}
