package backbone_test

import (
	"testing"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestHasFindsAnIDOrSaysThatItCannotKnow(t *testing.T) {
	t.Parallel()
	addr := backbonetest.Start(t, 1<<20)
	client, pubs := backbone.NewClient(t.Context(), addr), numbered(1, 40)
	for i := range pubs {
		pubs[i].Payload = make([]byte, 60_000)
	}
	publish(t, client, pubs...)
	for id, want := range map[string]bool{"1": false, "2": true, "40": true, "41": false} {
		if has, err := client.Has(t.Context(), id, 1); has != want || err != nil {
			t.Errorf("%s: %v, %v", id, has, err)
		}
	}
	backbonetest.Age(t, addr, 1<<20)
	if has, err := client.Has(t.Context(), "2", 1); err == nil {
		t.Errorf("of a message that has been discarded: %v", has)
	}
}
