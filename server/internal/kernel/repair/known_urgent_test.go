package repair

import (
	"errors"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAClientThatNeverSendsTheDataBeforeAnUrgentByteMoves(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "V60b")
	c := newFleet(t, ipv4).dial()
	options := urgentByteAt(c.dump().snap.Receive.Seq + 1000)
	c.abort()
	c.filter(loseSegmentAt(c.client.wrote))
	c.client.write(1000)
	c.client.sendUrgent('?')
	c.awaitUrgent()
	c.expectUrgent('?')

	c.freeze()
	if _, err := c.tryDump(options); errors.Is(err, errUrgentReadEarly) {
		bug.Errorf("even a dump that insists is declined: %v", err)
	} else if err != nil {
		t.Error(err)
	}
}
