package store_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
)

// etcd gives a watch no sign of life until something has been written since it began.
func TestAFollowerDoesNotLoseTrackOfAStoreAtRest(t *testing.T) {
	e, _, _ := startFleet(t)
	loads := make(chan struct{}, 100)
	go e.FollowMembers(e.ctx, store.Follower{Log: slog.New(slog.DiscardHandler), Apply: func(store.Update) { loads <- struct{}{} }})
	for range 4 { // a busy machine may make the store seem silent now and then
		<-loads
		select {
		case <-time.After(4 * time.Second):
			return
		case <-loads:
			loads <- struct{}{}
		}
	}
	t.Error("it read everything again and again")
}
