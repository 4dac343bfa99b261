package routing

// A View is what one front can reach.
type View struct {
	HasStore   bool
	Generation string   // of the store
	Changed    int64    // the revision of the last change that it received
	Gates      int      // that should answer it
	Unheard    int      // of those
	Names      []string // of the unheard
}

// Sound reports whether nothing is wrong, so that no peer need be asked.
func (v View) Sound() bool { return v.HasStore && v.Unheard == 0 }

// Trouble says why a front should make way for the others, or returns "". It
// has asked some of them for their views, and those in peers have answered.
//
// Half of them must do better. Otherwise a fault that spared one front of forty
// would send it everybody's traffic. But one that is on standby stays there until it knows better.
func Trouble(self View, standby bool, peers []View, asked int) string {
	var witnesses, newer, hearMore int
	for _, p := range peers {
		// A daemon that started without the store knows no revision.
		sameGeneration := p.Generation == self.Generation && p.Changed > 0
		if sameGeneration {
			witnesses++
		}
		if !self.HasStore && (sameGeneration && p.Changed > self.Changed || !sameGeneration && p.HasStore) {
			newer++
		}
		if p.Unheard < self.Unheard {
			hearMore++
		}
	}
	// A peer that does not answer may only lack its daemon. It takes more to show that the fault is here.
	isolated := self.Unheard > 0 && (!self.HasStore || self.Unheard == self.Gates)
	switch {
	case newer > 0 && 2*newer >= len(peers):
		return "it has lost the store, and other fronts have newer steering"
	case hearMore > 0 && 2*hearMore >= len(peers):
		return "it cannot reach gateways that other fronts can"
	case isolated && 2*len(peers) < asked:
		return "it is cut off from gateways and from the other fronts"
	case standby && !self.HasStore && 2*witnesses < asked:
		return "it has lost the store, and too few fronts can say whether it is stale"
	}
	return ""
}
