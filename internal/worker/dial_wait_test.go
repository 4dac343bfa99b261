//go:build linux

package worker_test

import (
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/testkit"
)

// The client's bucket has left, and its own turn to follow does not come.
func TestADialThatWaitsLongForItsClientsMoveLeavesItMovable(t *testing.T) {
	t.Parallel()
	d := newDialing(t)
	done := d.dial(t.Context())
	const refusals = 150 // which take over 14 s
	for request := 1; request <= refusals; request++ {
		if d.next().GetOpened() != nil {
			t.Fatalf("after %d refusals it dialled from the host's own address", request-1)
		}
		d.send("dialed{request:%d refusal:MOVING}", request)
	}
	d.expectDial(refusals + 1)
	far := d.grant(refusals + 1)
	check(t, <-done)
	converse(t, far, relay.Legs(d.server)[0])
}

func TestAClientThatComesWhileTheAgentIsStoppedCanMoveLater(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "X40b")
	d := newDialing(t)
	check(t, <-d.dial(t.Context()))
	converse(t, acceptLeg(t, d.backend), relay.Legs(d.server)[0])
	d.send("yield{handoff:1 socket:%d}", d.id)
	for m := d.next(); m.GetDeclined() == nil; m = d.next() {
	}
	bug.Errorf("it declines to move")
}
