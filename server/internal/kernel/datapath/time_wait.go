package datapath

import "github.com/tidewater/relay/server/internal/core/steering"

// fin is struct fin of bpf/time_wait.h.
type fin struct{ Next, Repeated uint32 }

// AfterFIN returns the sequence number that follows the client's FIN, or zero if the gate has none.
func (g *Gate) AfterFIN(f steering.Flow) uint32 {
	var known fin
	key := f.Key()
	_ = g.objects.Fins.Lookup(&key, &known) // it stays zero
	return known.Next
}

// SetAfterFIN has the gate acknowledge that FIN, for as long as the flow's route is [steering.Quiet].
func (g *Gate) SetAfterFIN(f steering.Flow, next uint32) {
	key := f.Key()
	_ = g.objects.Fins.Put(&key, &fin{Next: next}) // the map makes room by itself
}
