package gateway

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/tidewater/relay/fanout"
)

var fullState = state{
	id: "id", session: "session", count: 1 << 40, crc: 0xdeadbeef, closing: true, publishingMs: 5, publishingSinceMs: -6,
	positions: []fanout.Position{{Topic: "a", After: 300, Mark: fanout.Mark{Log: 1, Run: 2, Seq: 3, Stamp: 4}}, {Topic: "b"}},
}

// Generated code wrote these in release 0.2.0. The second has its marks in the other order.
const (
	released = "0801120269641a0773657373696f6e208080808080202defbeadde32060a016110ac0232030a0162380142250a01611220000000000000000100000000000000020000000000000003000000000000000442250a016212200000000000000000000000000000000000000000000000000000000000000000480550faffffffffffffffff01"
	swapped  = "0801120269641a0773657373696f6e208080808080202defbeadde32060a016110ac0232030a0162380142250a01621220000000000000000000000000000000000000000000000000000000000000000042250a016112200000000000000001000000000000000200000000000000030000000000000004480550faffffffffffffffff01"
)

func TestTheStateIsThatOfTheLastRelease(t *testing.T) {
	if got := hex.EncodeToString(fullState.encode()); got != released {
		t.Errorf("it is saved as %s", got)
	}
	for _, text := range []string{released, swapped} {
		saved, _ := hex.DecodeString(text)
		if got, err := parseState(saved); err != nil || !reflect.DeepEqual(got, fullState) {
			t.Errorf("got %+v, %v", got, err)
		}
		if n := testing.AllocsPerRun(10, func() { _ = checkState(saved) }); n > 0 {
			t.Errorf("its check makes %v objects", n)
		}
	}
}

func FuzzState(f *testing.F) {
	f.Add(fullState.encode())
	f.Fuzz(func(t *testing.T, saved []byte) {
		if s, err := parseState(saved); err == nil {
			if again, err := parseState(s.encode()); err != nil || len(again.positions) != len(s.positions) || again.count != s.count {
				t.Fatalf("%+v came back as %+v, %v", s, again, err)
			}
		}
	})
}
