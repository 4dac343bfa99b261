package fleet

import "testing"

func TestOnlyALaterKeyShowsThatAFrontsDiskIsOld(t *testing.T) {
	with := func(serial int64) Members { return Members{Fronts: []Front{{Name: "front1", KeySerial: serial}}} }
	for stored, want := range map[int64]bool{4: false, 5: false, 6: true} {
		if with(stored).Outdate(with(5)) != want {
			t.Errorf("with the key %d in the store, it is not %t", stored, want)
		}
	}
}
