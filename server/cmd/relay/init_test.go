package main

import (
	"strings"
	"testing"
)

func TestBucketsSuitTheFleetsSize(t *testing.T) {
	for gateways, want := range map[int]uint32{1: 4096, 3: 8192, 32: 1 << 16, 33: 1 << 17, 500: 1 << 20, 5000: 1 << 20} {
		if got := bucketsFor(gateways); got != want {
			t.Errorf("%d gateways get %d, want %d", gateways, got, want)
		}
	}
}

func TestBucketsSuitTheFleetsConnections(t *testing.T) {
	for _, c := range []struct {
		connections, want uint32
		gateways          int
	}{
		{1, 512, 1}, {30_000, 1024, 3}, {1_020_000, 1 << 15, 4}, {1<<20 + 1, 1 << 16, 4},
		{30_000, 1 << 15, 100}, {30_000_000, 1 << 20, 500}, {maxConnections, 1 << 20, 3},
	} {
		if got := bucketsForConnections(c.connections, c.gateways); got != c.want {
			t.Errorf("%d connections on %d gateways get %d, want %d", c.connections, c.gateways, got, c.want)
		}
	}
}

func TestNoFleetIsMadeForConnectionsThatItCouldNotHold(t *testing.T) {
	for _, text := range []string{"0", "-1", "1e6", "524288001", "99999999999"} {
		if err := newInitCommand().ParseFlags([]string{"--connections=" + text}); err == nil || !strings.Contains(err.Error(), "from 1 to 524288000") {
			t.Errorf("--connections %s: %v", text, err)
		}
	}
}
