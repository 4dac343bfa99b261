package hold

import (
	"testing"

	"github.com/tidewater/relay/proxy/internal/grip"
)

func TestAPlanIsRestoredThoughItHoldsWhatAnOlderProxyIgnored(t *testing.T) {
	events := grip.Event{Type: "TEXT", Content: []byte(`c:{"type":"flush-delayed"}`)}.Append([]byte("OPEN\r\n"))
	p, err := (&socketState{Controlled: true, Prefix: "m:"}).restore(savedPlan{Events: append(events, "TEXT 3\r\nm:a\r\n"...)})
	if err != nil || len(p.orders) != 1 || string(p.orders[0].message.Content) != "a" {
		t.Fatal(p, err)
	}
}
