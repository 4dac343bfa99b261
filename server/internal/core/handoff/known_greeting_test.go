package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

// The client reached a successor, and its last ACK was lost. Only a prompt from the bucket's next owner can wake it.
func TestAClientThatAwaitsAGreetingIsWokenThoughItsBucketMovesAfterAFailover(t *testing.T) {
	bug := testkit.KnownBug(t, "V40b")
	prompted := func(afterFailover bool) bool {
		source, b := owner()
		noteOpening(source, theOpening)
		b.route.Quiet = afterFailover
		source.Step(0, Handshake{Flow: theFlow})
		b.route.Quiet = false
		leaveAll(source)
		moved := prepareFollowUp(source, time.Second, 1).Openings
		if len(moved) != 1 {
			t.Fatalf("the next owner gets %+v", moved)
		}
		next, _ := owner()
		next.recallOpenings(moved)
		return has[Prompt](step(next, time.Minute, NoSocket, Tick{}))
	}
	if !prompted(false) {
		t.Fatal("its client is not prompted even after an ordinary move")
	}
	if !prompted(true) {
		bug.Errorf("its client is sent nothing")
	}
}
