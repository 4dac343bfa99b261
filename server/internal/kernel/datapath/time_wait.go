package datapath

import "github.com/tidewater/relay/server/internal/core/steering"

// fin is struct fin of bpf/time_wait.h.
type fin struct{ Next, Repeated, Clock, Echo uint32 }

// AfterFIN returns the sequence number that follows the client's FIN, and the last timestamp
// that the client was sent. Each is zero if the gate has none.
func (g *Gate) AfterFIN(f steering.Flow) (next, clock uint32) {
	var known fin
	key := f.Key()
	_ = g.objects.Fins.Lookup(&key, &known) // it stays zero
	return known.Next, known.Clock
}

// SetAfterFIN has the gate acknowledge that FIN, for as long as the flow's route is [steering.Quiet].
// If next is zero, it forgets any that it has from an earlier visit of the tuple.
func (g *Gate) SetAfterFIN(f steering.Flow, next, clock uint32) {
	key := f.Key()
	if next == 0 {
		_ = g.objects.Fins.Delete(&key) // mostly there is none
		return
	}
	_ = g.objects.Fins.Put(&key, &fin{Next: next, Clock: clock}) // the map makes room by itself
}
