package balance

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAGatewayWhoseWorkersStayHungOrFullGivesUpItsNewClients(t *testing.T) {
	bug := testkit.KnownBug(t, "V16")
	var l Lender
	for now := time.Duration(0); now < time.Hour; now += time.Second {
		if l.Step(now, Ailing, true, false) == Lend {
			return
		}
	}
	bug.Errorf("after an hour it still has its buckets")
}
