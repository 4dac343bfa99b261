package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func TestNoConnectionIsEvictedForItsWorkersSilenceOrItsTargetsRefusal(t *testing.T) {
	t.Parallel()
	for name, policies := range map[string][2]agenttest.Policy{"hung": {{Hung: true}, {}}, "rejected": {{}, {Rejects: "it cannot read that state"}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := agenttest.Start(t, 2)
			f.Gateways[0].Connect(10)
			f.Gateways[0].Worker().Follow(agenttest.Policy{Keeps: "it is in a request"})
			check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
			f.Eventually(func() error {
				if g, err := f.Admin().Gateway(t.Context(), "gw1"); err != nil || g.Buckets > 0 || g.Stragglers != 10 {
					return fmt.Errorf("they are not stragglers yet: %+v", g)
				}
				return nil
			})
			f.Gateways[1].Worker().Follow(policies[1])
			f.Gateways[0].Worker().Follow(policies[0])
			check(t, f.Admin().Undrain(t.Context(), "gw1"))

			var last admin.Progress
			o := admin.DrainOptions{Deadline: time.Now().Add(12 * time.Second), Evict: 1000}
			if err := f.Admin().DrainHost(t.Context(), "gw1", o, func(p admin.Progress) { last = p }); err == nil || last.Evicted > 0 {
				t.Errorf("it ended with %v, at %+v", err, last)
			}
		})
	}
}
