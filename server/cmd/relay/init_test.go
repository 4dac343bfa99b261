package main

import "testing"

func TestBucketsSuitTheFleetsSize(t *testing.T) {
	for gateways, want := range map[int]uint32{1: 4096, 3: 8192, 32: 1 << 16, 33: 1 << 17, 500: 1 << 20, 5000: 1 << 20} {
		if got := bucketsFor(gateways); got != want {
			t.Errorf("%d gateways get %d, want %d", gateways, got, want)
		}
	}
}
