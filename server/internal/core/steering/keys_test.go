package steering

import "testing"

func TestNodesThatAreOneStepApartUnderstandEachOther(t *testing.T) {
	believes := func(k, sender Keys) bool { return sender.Send == k.Send || sender.Send == k.Other }
	var k Keys
	for step := range byte(6) {
		next := k.Next([16]byte{step + 1}, 0)
		if !believes(k, next) || !believes(next, k) || next.Serial <= k.Serial || next.Settled() != (step%3 == 2) {
			t.Fatalf("%+v is followed by %+v", k, next)
		}
		k = next
	}
	if k.Send != [16]byte{4} {
		t.Errorf("after two changes, the key is %v", k.Send)
	}
}
