package steering

import "testing"

func TestNodesThatAreOneStepApartUnderstandEachOther(t *testing.T) {
	believes := func(k, sender Keys) bool {
		return sender.Send == k.Send && sender.SendSeals == k.SendSeals || sender.Send == k.Other && sender.SendSeals == k.OtherSeals
	}
	var k Keys
	for step := range byte(6) {
		next := k.Next([16]byte{step + 1}, step > 0, 0)
		if !believes(k, next) || !believes(next, k) || next.Serial <= k.Serial || next.Settled() != (step%3 == 2) || next.AcceptSealed() != (step >= 3) {
			t.Fatalf("%+v is followed by %+v", k, next)
		}
		k = next
	}
	if k.Send != [16]byte{4} || !k.SendSeals || !k.OtherSeals {
		t.Errorf("after two changes, the keys are %+v", k)
	}
}
