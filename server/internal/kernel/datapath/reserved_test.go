package datapath

import (
	"math"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAReservedTupleTakesOnlyARepeatOfItsLastSYN(t *testing.T) {
	g := detachedGate(t)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		setting{bucket: local}.apply(t, g, flow)
		takes := func(seq uint32) bool {
			before := counters(t, g)["delivered"]
			_, _, err := run(g.objects.GateIngress, arriving(fromFront.around(segment(flow.Client, flow.Service, layers.TCP{SYN: true, Seq: seq}, nil))))
			must(t, err)
			return counters(t, g)["delivered"] > before
		}
		for how, end := range map[string]func() error{
			"in time":          func() error { return g.Reserve(flow, 1) },
			"when it is told":  func() error { return g.Reserve(flow, 0) },
			"with a new agent": g.ReserveNone,
		} {
			first := takes(7)
			must(t, g.Reserve(flow, math.MaxInt64))
			if other, repeat := takes(8), takes(7); !first || other || !repeat {
				t.Errorf("it takes the first: %t, another client's: %t, and a repeat: %t", first, other, repeat)
			}
			if must(t, end()); !takes(8) {
				t.Errorf("it does not end %s", how)
			}
		}
	})
}

func TestAHandshakeThatFinishesFreesItsTupleWithNoAgent(t *testing.T) {
	t.Parallel()
	f, late, _ := awaitLatecomer(t, flow4)
	must(t, f.gate.Reserve(flow4, math.MaxInt64))
	_, err := late.Write([]byte{1})
	must(t, err)
	await(t, "its end", func() bool { return f.gate.objects.Reserved.Lookup(flow4.Key(), new(time.Duration)) != nil })
	must(t, f.gate.Reserve(flow4, 0))
}
