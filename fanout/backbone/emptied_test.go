package backbone_test

import (
	"os"
	"path/filepath"
	"testing"
)

// NATS's index then says that every message has been discarded, as for its age.
func TestTheLossOfTheOnlyFileOfMessagesEndsSubscribers(t *testing.T) {
	onEachSite(t, func(t *testing.T, s *site) {
		hub := newHub(t, s.client())
		subscriber := join(hub)
		publish(t, s.client(), numbered(1, 3)...)
		wantMessages(t, subscriber, 1, 3)
		s.restart(func() {
			check(t, os.Remove(filepath.Join(s.dir, "jetstream", "$G", "streams", "fanout", "msgs", "1.blk")))
		})
		wantEnded(t, subscriber)

		<-hub.Sync()
		next := join(hub)
		publish(t, s.client(), numbered(4, 5)...)
		wantMessages(t, next, 4, 5)
	})
}
