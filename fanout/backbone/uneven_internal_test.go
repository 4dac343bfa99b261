package backbone

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

func TestALogWhoseOldestMessagesAreItsLargestKeepsItsRetention(t *testing.T) {
	t.Parallel()
	const retention = 1 << 20
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	s, err := Start(t.Context(), netip.MustParseAddrPort("127.0.0.1:0"), t.TempDir(), retention)
	check(err)
	defer s.Close()
	client, pubs := NewClient(t.Context(), s.Addr().String()), make([]Publication, 160)
	for i := range 8 {
		pubs[i].Payload = make([]byte, 200_000)
	}
	_, err = client.Publish(t.Context(), pubs...)
	check(err)
	check(client.call(t.Context(), func(l *link) error {
		return createStream(l.ctx, l.nc, func(c *jetstream.StreamConfig) { c.Duplicates = 100 * time.Millisecond })
	}))
	var info *jetstream.StreamInfo
	for ; info == nil || info.State.FirstSeq < 3; time.Sleep(trimInterval) {
		check(client.call(t.Context(), func(l *link) (err error) {
			if err = l.trim(); err == nil {
				info, err = l.info()
			}
			return err
		}))
	}
	if info.State.Bytes < retention-200_000 {
		t.Errorf("it has kept %d bytes", info.State.Bytes)
	}
}
