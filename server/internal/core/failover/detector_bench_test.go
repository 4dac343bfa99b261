package failover_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// BenchmarkAFrontsRound is what a front does four times a second, beside its claims, with none and with a sixth of the gateways lost.
func BenchmarkAFrontsRound(b *testing.B) {
	for _, size := range [][2]int{{500, 0}, {500, 84}, {2000, 0}, {2000, 333}} {
		b.Run(fmt.Sprintf("%d-of-%d", size[1], size[0]), func(b *testing.B) {
			m, report := gateways(size[0]), new(failover.Report)
			var e failover.Evidence
			var answers []failover.Answer
			for i := range m.Gateways {
				g := &m.Gateways[i]
				if g.Addr = netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}); i%6 == 0 && len(report.Silent) < size[1] {
					g.Unheard, report.Silent, e.Away = 1, append(report.Silent, g.Peer), append(e.Away, g.Name)
				} else {
					answers, e.Present = append(answers, failover.Answer{Peer: g.Peer}), append(e.Present, g.Name)
				}
			}
			e.Fronts = map[string]*failover.Report{}
			for i := range 40 {
				m.Fronts = append(m.Fronts, fleet.Front{Name: fmt.Sprint("front", i), Addr: netip.AddrFrom4([4]byte{10, 9, 0, byte(i)}), Mode: fleet.Serving})
				e.Fronts[m.Fronts[i].Name] = report
			}
			if size[1] == 0 {
				e = failover.Evidence{}
			}
			d := failover.NewDetector(failover.DefaultGrace)
			for b.Loop() {
				h := d.Round(m, answers, e, func(fleet.Gateway) bool { return false }, func(netip.Addr) uint64 { return 1 })
				for range 2 { // the judge sits twice as often
					accused := failover.Accused(m, h)
					h.AskAbout(m, accused)
					failover.Verdicts(accused, h, e)
				}
			}
		})
	}
}
