package hold

import (
	"encoding/json"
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

func TestAChannelThatTheLastReleaseCutShortBeginsAgainWhereItWasCut(t *testing.T) {
	var saved savedPlan
	if err := json.Unmarshal([]byte(`{"From":{"After":3},"Through":9,"Joins":6,"Left":["a"]}`), &saved); err != nil {
		t.Fatal(err)
	}
	for _, channel := range []string{"a", "b"} {
		saved.Events = grip.Event{Type: "TEXT", Content: []byte(`c:{"type":"subscribe","channel":"` + channel + `"}`)}.Append(saved.Events)
	}
	p, err := (&socketState{Controlled: true}).restore(saved)
	if got := p.rejoined(saved.Joins); err != nil || len(got) != 1 || got[0].Topic != grip.Topic(grip.WebSocketFormat, "a") || got[0].After != 5 {
		t.Fatal(got, err)
	}
}
