package edge

import "testing"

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
}
