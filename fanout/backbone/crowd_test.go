package backbone_test

import (
	"context"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestAStrangerCannotFillTheLogWithConnections(t *testing.T) {
	t.Parallel()
	const most = 100
	log := backbonetest.StartAt(t, netip.MustParseAddrPort("127.0.0.1:0"), t.TempDir(), 1<<20, backbone.MostCallers(most))
	defer log.Close()
	stays := join(newHub(t, backbone.NewClient(t.Context(), log.Addr().String())))
	for range 2 * most {
		conn, err := net.Dial("tcp", log.Addr().String())
		check(t, err)
		defer conn.Close()
		_, _ = io.WriteString(conn, "CONNECT {}\r\n")
		_, _ = conn.Read(make([]byte, 1))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := backbone.NewClient(ctx, log.Addr().String()).Publish(ctx, numbered(1, 1)...)
	check(t, err)
	wantMessages(t, stays, 1, 1)
}
