package repair

import (
	"errors"
	"net/netip"
	"reflect"
	"testing"
)

// fill gives every field a value of its own, so that one which an encoding leaves out, or takes for another, shows.
func fill(v reflect.Value, next *uint64, truth uint64) {
	*next++
	switch v.Kind() {
	case reflect.Struct:
		if v.Type() == reflect.TypeFor[netip.AddrPort]() {
			v.Set(reflect.ValueOf(netip.AddrPortFrom([]netip.Addr{ipv4.vip, ipv6.vip}[*next%2], uint16(*next))))
			return
		}
		for i := range v.NumField() {
			fill(v.Field(i), next, truth)
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), next, truth)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(v.Index(0), next, truth)
		fill(v.Index(1), next, truth)
	case reflect.String:
		v.SetString("cubic")
	case reflect.Bool:
		v.SetBool(*next == truth)
	default:
		v.SetUint(*next)
	}
}

func TestEveryFieldOfASnapshotTravels(t *testing.T) {
	for truth := range uint64(100) {
		var want, flat Snapshot
		fill(reflect.ValueOf(&want).Elem(), new(uint64), truth)
		if err := flat.Decode(want.Append(nil)); err != nil || !reflect.DeepEqual(flat, want) {
			t.Fatalf("%+v came as %+v: %v", want, flat, err)
		}
	}
}

func TestASnapshotOfAnotherLengthIsMalformed(t *testing.T) {
	longer := append(sampleSnapshot().Append(nil), 0)
	for size := range len(longer) + 1 {
		if err := new(Snapshot).Decode(longer[:size]); errors.Is(err, ErrMalformed) == (size == len(longer)-1) {
			t.Errorf("%d bytes of %d gave %v", size, len(longer)-1, err)
		}
	}
}

func BenchmarkEncoding(b *testing.B) {
	s, buf := sampleSnapshot(), make([]byte, 0, 512)
	s.Options = append(s.Options, s.Options[0], s.Options[0], s.Options[0], s.Options[0])
	for b.Loop() {
		_ = new(Snapshot).Decode(s.Append(buf))
	}
}
