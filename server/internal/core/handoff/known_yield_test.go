package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

// The owner has seen no socket. A SYN may make one at any time until the tuple is fenced, so it must look again before it destroys.
func TestAnOwnerSparesARequestSocketThatBeginsAsItYieldsItsTuple(t *testing.T) {
	bug := testkit.KnownBug(t, "W31e")
	n, b := quietOwner()
	n.become(b.add(theFlow), unattended)
	n.out = nil
	n.yieldTuple(b, HeldFlow{theFlow, Open, time.Second}, there)
	if has[Destroy](n.out) && !has[Look](n.out) {
		bug.Errorf("it destroys whatever has the tuple by then: %+v", n.out)
	}
}
