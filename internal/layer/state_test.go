package layer_test

import (
	"bytes"
	"testing"
)

func FuzzUnwrap(f *testing.F) {
	f.Add(format.Wrap([]byte("own"), []byte("upper")))
	f.Add([]byte("toy\x03\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, state []byte) {
		if own, upper, err := format.Unwrap(state); err == nil && !bytes.Equal(format.Wrap(own, upper), state) {
			t.Fatalf("unwrapped to %q and %q", own, upper)
		}
	})
}
