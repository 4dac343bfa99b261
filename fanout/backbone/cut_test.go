package backbone_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestWhatTheOnlyRouterMissedDoesNotMakeASubscriberSlow(t *testing.T) {
	t.Parallel()
	s := &site{t: t, own: true, addr: netip.AddrPortFrom(backbonetest.Host(), 0), dir: t.TempDir()}
	s.start()
	defer s.stop()
	path := backbonetest.NewPath(t, s.addr.String())
	check(t, backbone.NewClient(t.Context(), path.Addr()).Route(t.Context()))
	hub := newHub(t, s.client())
	subscriber := join(hub)
	<-hub.Sync()

	path.Hold()
	const size = 100 << 10
	pubs := numbered(1, 100)
	for i := range pubs {
		pubs[i].Payload = make([]byte, size-len(" "))
	}
	publish(t, s.client(), pubs...)
	path.Delay(5 * time.Millisecond) // so that the hub looks for it while it is catching up
	path.Break()
	<-hub.Sync()
	got := 0
	await(t, "the messages", func() bool {
		got += len(subscriber.Take(nil, fanout.MaxBacklog))
		return got == len(pubs)*size || subscriber.Slow()
	})
	if subscriber.Slow() {
		t.Errorf("it is slow after %d bytes", got)
	}
}

func TestAHubFindsTheRouterThatSharesItsLink(t *testing.T) {
	t.Parallel()
	s := &site{t: t, own: true, addr: netip.AddrPortFrom(backbonetest.Host(), 0), dir: t.TempDir()}
	s.start()
	defer s.stop()
	path := backbonetest.NewPath(t, s.addr.String())
	path.Delay(20 * time.Millisecond) // so that the hub asks before the router has caught up
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := backbone.NewClient(ctx, path.Addr())
	check(t, client.Route(ctx))
	hub, err := client.NewHub(ctx, func(fanout.Message) []byte { return nil })
	check(t, err)
	path.Break()
	select {
	case <-hub.Sync():
	case <-ctx.Done():
		t.Error("it has not found the router again")
	}
}
