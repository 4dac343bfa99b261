package agent_test

import (
	"maps"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

// Real agents drain a sixth of the fleet at once, in one process, with no datapath and no front. Run it with -benchtime 1x.
func BenchmarkWarningASixth(b *testing.B) {
	buckets := uint32(1) << bits.Len(uint(*lossGateways**lossBuckets-1))
	f := agenttest.StartLarge(b, *lossGateways, buckets)
	var warned []string
	for _, g := range f.Gateways[:(len(f.Gateways)+5)/6] {
		warned = append(warned, g.Name)
	}
	began := time.Now()
	o := admin.DrainOptions{Deadline: began.Add(time.Minute)}
	if _, err := f.Admin().DrainToPowerOff(b.Context(), warned[0], o, func(admin.Progress) {}, warned[1:]...); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(time.Since(began).Seconds(), "s-to-empty")
	census, _, err := f.Admin().Store().Census(b.Context(), buckets)
	if err != nil {
		b.Fatal(err)
	}
	owned := map[steering.Peer]int{}
	for _, o := range census.Ownerships(buckets) {
		owned[o.Owner]++
	}
	b.ReportMetric(float64(slices.Max(slices.Collect(maps.Values(owned)))*(len(f.Gateways)-len(warned)))/float64(buckets), "fullest/mean")
}
