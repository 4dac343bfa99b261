//go:build linux

package worker_test

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/relaytest"
)

const upgradeRequest = "GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
	"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n"

func TestADrainMovesAClientThatHasYetToBeginItsHandshake(t *testing.T) {
	t.Parallel()
	for _, p := range []pile{{tls: true}, {ws: true}, {true, true}} {
		f := relaytest.New(t)
		a, b := p.over(f.Listen()), p.over(f.Listen())
		overhear(a)
		heard, _ := overhear(b)
		tcp := f.Dial(a)
		eventually(t, "the handshake to begin", func() bool {
			err := f.Ask(a).Abort()
			return err != nil && strings.Contains(err.Error(), workerlink.InHandshake)
		})
		eventually(t, "it to move", func() bool { return f.Ask(a).MoveTo(b) == nil })
		p.greet(t, tcp).say(t, "x")
		hear(t, heard)
	}
}
