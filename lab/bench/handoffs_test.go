package bench

import (
	"math"
	"testing"
)

func TestFreezesAreThoseBetweenTwoReadings(t *testing.T) {
	edges := []float64{.25, .5, math.Inf(1)}
	before, after := freezes{20, edges, []float64{0, 0, 7}}, freezes{45, edges, []float64{100, 200, 207}}
	if got, want := *after.since(before), (Handoffs{200, 125, 250, 495}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := before.since(before); got != nil {
		t.Errorf("with no handoff: %+v", got)
	}
}
