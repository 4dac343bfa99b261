package steering

import "net/netip"

// A Tally is a Table that knows which gateways it steers to. Every change to the table must go through it.
type Tally struct {
	Table
	buckets map[netip.Addr]int
}

// NewTally counts what t has already.
func NewTally(t Table, buckets uint32) *Tally {
	tally := &Tally{t, map[netip.Addr]int{}}
	for b := range Bucket(buckets) {
		owner, _ := t.Steering(b)
		tally.buckets[owner]++
	}
	return tally
}

// Steer implements [Table].
func (t *Tally) Steer(b Bucket, owner netip.Addr, e Epoch) {
	last, _ := t.Steering(b)
	if t.buckets[last]--; t.buckets[last] == 0 {
		delete(t.buckets, last)
	}
	t.buckets[owner]++
	t.Table.Steer(b, owner, e)
}

// SteersTo reports whether any bucket's packets go to gateway.
func (t *Tally) SteersTo(gateway netip.Addr) bool { return t.buckets[gateway] > 0 }
