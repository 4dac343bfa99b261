//go:build linux

package worker_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/testkit"
)

func TestInputIsNotAcknowledgedWhileAClosedConnectionDelivers(t *testing.T) {
	bug := testkit.KnownBug(t, "A1")
	s := newScene(t, relay.ListenConfig{})
	data := s.hoard(t)
	check(t, s.server.Close())
	before := tcpInfo(t, s.client).Bytes_acked
	check(t, write(s.client, []byte("a line")))
	expect(t, s.client, data)
	if acked := tcpInfo(t, s.client).Bytes_acked - before; acked > 0 {
		bug.Errorf("%d bytes that nobody read were acknowledged", acked)
		wantError(t, readError(s.client), unix.ECONNRESET)
	}
}
