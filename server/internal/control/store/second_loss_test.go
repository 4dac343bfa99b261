package store_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
)

// A front waits here with no deadline, and does nothing else for a restore meanwhile.
func TestTheWaitToAdoptEndsIfTheStoreIsLostAgain(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	e.check(e.AddFront(e.ctx, front1))
	memory := e.memory()
	e.wipe()
	first := e.In(e.remind(memory, 5))
	e.join(rejoin(gw1))
	e.join(rejoin(gw2))
	e.blocks(first.BeginAdoption) // for the front, which has not been back

	ctx, cancel := context.WithTimeout(e.ctx, 10*time.Second)
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- first.BeginAdoption(ctx) }()
	time.Sleep(2 * time.Second)
	e.wipe()
	e.remind(memory, 5)
	if err := <-ended; ctx.Err() != nil || !errors.Is(err, store.ErrLost) {
		t.Errorf("it went on waiting in a generation that was lost: %v", err)
	}
}
