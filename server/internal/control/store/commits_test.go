package store_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestACommitThatADrainLeftOutlivesTheStore(t *testing.T) {
	e, _, _ := startFleet(t)
	left := []steering.Commit{{Target: peer(2, 7), ID: 1 << 63}, {Target: peer(3, 7), ID: 5}}
	_, err := e.AwaitSteering(e.ctx, netip.Addr{}, left...)
	e.check(err)
	memory := e.memory()
	e.wipe()
	e.remind(memory, 5)
	if got := e.members().Commits; !slices.Equal(got, left) {
		t.Fatalf("the store got back %v", got)
	}
	e.check(e.DropCommits(e.ctx, left[:1]))
	if got := e.members().Commits; !slices.Equal(got, left[1:]) {
		t.Errorf("after one was dropped it has %v", got)
	}
}
