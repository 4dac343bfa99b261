package agent

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

func TestADrainDoesNotBelieveARestoredStoreThatListsNobodyYet(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	issued := authority.Issue(dir, "gw1")
	id, err := pki.Load(dir)
	if err := errors.Join(issued, err); err != nil {
		t.Fatal(err)
	}
	s, err := store.Connect([]string{storetest.Endpoint}, id, storetest.Start(t, authority).Dial)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	// A memory of no member leaves the store as it is between a restoring's first two writes.
	memory := store.Memory{Generation: "lost", Layout: steering.Layout{VIPs: []netip.Addr{netip.MustParseAddr("192.0.2.1")}, Buckets: 8, HashKey: [16]byte{1}}}
	patience, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	if err := store.Retry(patience, func() error {
		_, err := s.Remind(patience, memory, func() steering.Epoch { return 1 })
		return err
	}); err != nil {
		t.Fatal(err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if others, err := (drainGateway{name: "gw1", store: s}).Others(ctx); err == nil {
		t.Errorf("it took %v for all the other gateways", others)
	}
}
