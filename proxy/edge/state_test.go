package edge

import (
	"strings"
	"testing"
	"time"
)

// Release 0.2.0 writes this, and reads nothing else.
const releasedState = "relay-edge\x01\x00\x00\x00\x0c\x06app:80\x00\x01\x00\x00\x01"

func TestTheStateIsThatOfTheLastRelease(t *testing.T) {
	want := state{backend: "app:80", client: progress{ended: true}, leg: progress{failed: true}}
	if got, err := decodeState([]byte(releasedState)); err != nil || got != want {
		t.Errorf("it reads %+v, %v", got, err)
	}
	if got := string(want.encode()); got != releasedState {
		t.Errorf("it writes %q", got)
	}
	// That release goes by the length in the header, and ignores what follows.
	want.idle, want.tally, want.passedThrough = time.Minute, "totals", true
	if got, err := decodeState(want.encode()); err != nil || got != want || !strings.HasPrefix(string(want.encode()), releasedState) {
		t.Errorf("with an idle time it writes %q, and reads %+v, %v", want.encode(), got, err)
	}
}
