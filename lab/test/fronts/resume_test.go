package fronts

import (
	"testing"

	"github.com/tidewater/relay/server/lab"
)

func TestAResumedRollRefusesToBeNarrowed(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 2})
	s.refused("hook failed", "roll", "--exec", "false")
	s.refused("--only leaves out", "roll", "--resume", "--only", "fronts", "--exec", "false")
}
