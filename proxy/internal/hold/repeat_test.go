package hold_test

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/proxy/internal/hold"
	"github.com/tidewater/relay/proxy/internal/publish"
)

func TestAnItemsIDOutlastsItsMessageAndARestartOfTheLog(t *testing.T) {
	t.Parallel()
	const retention = 1 << 20
	w, dir := newWorld(t, hold.Config{}), t.TempDir()
	server := backbonetest.StartAt(t, netip.AddrPortFrom(backbonetest.Host(), 0), dir, retention)
	log := backbone.NewClient(w.ctx, server.Addr().String())
	w.publisher = publish.Handler(log, secret)
	// post tries again after a 503, as a backend would, and returns the log's head.
	post := func(id, content string) uint64 {
		item := `{"items":[{"channel":"news","id":"` + id + `","ws-message":{"content":"` + content + `"}}]}`
		w.eventually(func() bool { return w.post(string(secret), item) == http.StatusOK })
		head, err := log.Head(w.ctx)
		w.check(err)
		return head
	}
	post("pay", "pay")
	for _, id := range []string{"1", "2", "3", "4", "5"} {
		post(id, strings.Repeat("x", retention/4))
	}
	head := post("pay", "pay")
	w.equal(head, uint64(6))

	server.Close()
	backbonetest.StartAt(t, server.Addr(), dir, retention)
	if post("pay", "pay") != head {
		t.Errorf("one ID has made two messages")
	}
}
