package backbone_test

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/fanout/internal/testkit"
)

func TestASubscriberThatReturnsBeforeTheOnlyWitnessIsGivenNoGap(t *testing.T) {
	t.Parallel()
	shows := testkit.KnownBug(t, "V54")
	s := &site{t: t, addr: netip.AddrPortFrom(backbonetest.Host(), 0), dir: t.TempDir()}
	s.start()
	t.Cleanup(func() { s.stop() })
	restore, path := s.backup(), backbonetest.NewPath(t, s.addr.String())
	witness := backbone.NewClient(t.Context(), path.Addr())
	positions := join(newHub(t, witness)).Leave()
	publish(t, witness, numbered(1, 3)...)
	path.Close()
	s.restart(restore)
	publish(t, s.client(), numbered(4, 4)...)
	subscriber := newHub(t, s.client()).NewSubscriber(positions, func() {})
	var got []byte
	await(t, "a message, or the end", func() bool { got = subscriber.Take(got, 100); return len(got) > 0 || subscriber.Slow() })
	shows(string(got) == "4 ")
}
