package known

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestClientsOutliveTheRemovalOfAGatewaysVIPsWithNoAgent(t *testing.T) {
	s := start(t, lab.Options{Gateways: 1, Fronts: 1})
	bug := testkit.KnownBug(t, "T3c")
	status, busy, idle := s.MustStatus(), s.Connect(8), s.Connect(8)
	s.Do("kill-agent", "gw1")
	for _, vip := range []string{status.VIP4.String() + "/32", status.VIP6.String() + "/128"} {
		s.run(s.Command("gw1", "ip", "addr", "del", vip, "dev", "lo"))
	}
	if errs := rig.Unanswered(busy, answerTime); len(errs) > 0 {
		bug.Errorf("%d of %d clients had no answer: %v", len(errs), len(busy), errs[0])
	}
	s.Do("restart-agent", "gw1")
	s.ExpectEchoes(idle)
}
