package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The last agent had fenced the tuple, and died before it read the note of a SYN-ACK from just before that.
func TestANewAgentTakesBackATupleWhoseSYNWasAnsweredAsItWasGivenAway(t *testing.T) {
	bug := testkit.KnownBug(t, "W31g")
	old, b := successor(time.Second)
	old.Step(time.Second, from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open}}}))
	n, _ := Recover(Config{Self: old.self, Layout: old.layout}, time.Second, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{b.id: b.route},
		Flows:   map[steering.Flow]steering.Route{theFlow: b.entry(theFlow).route},
		Sockets: []Observation{{Flow: theFlow, State: HalfOpen}},
	})
	if n.Step(time.Second, Handshake{Flow: theFlow, At: time.Second}); n.bucket(b.id).entry(theFlow).heldBy(there.Addr) {
		bug.Errorf("the new client's packets go to the holder, which has another connection")
	}
}
