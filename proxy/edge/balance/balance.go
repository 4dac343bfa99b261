// Package balance has the policies by which a new client is given one of several backends. It has no I/O and no clock.
package balance

import (
	"cmp"
	"errors"
	"math"
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A Policy is a way to choose. It is a [flag.Value].
type Policy int

const (
	// LeastConnections chooses the backend with the fewest pairs for its weight. Equals take turns.
	LeastConnections Policy = iota
	// RoundRobin gives each backend as many turns in a round as its weight, and spreads those out.
	RoundRobin
	// Source chooses by the client's address alone, so every process makes the same choice.
	// When a backend comes or goes, only its own clients change.
	Source
)

var policyNames = []string{"least-connections", "round-robin", "source"}

func (p Policy) String() string { return policyNames[p] }

// Set takes a policy's name.
func (p *Policy) Set(name string) error {
	i := slices.Index(policyNames, name)
	if i < 0 {
		return errors.New("the policies are source, round-robin and least-connections")
	}
	*p = Policy(i)
	return nil
}

// An Option is a backend that may be chosen. It must be kept from one choice to the next.
type Option struct {
	Addr   netip.AddrPort
	Weight int
	Pairs  int64
	// Suspect says that it may have few pairs only because it turns clients away. LeastConnections then gives it no more than its share.
	Suspect bool

	credit   int    // of RoundRobin
	lastTurn uint64 // of LeastConnections
}

// A Balancer makes one choice at a time.
type Balancer struct {
	Policy Policy
	turns  uint64
}

// Choose returns the index of one of the options. There must be some.
func (b *Balancer) Choose(client netip.Addr, options []*Option) int {
	switch {
	case len(options) == 1:
		return 0
	case b.Policy == Source:
		return bySource(client, options)
	case b.Policy == RoundRobin:
		return inTurn(options)
	}
	best := b.withFewest(options)
	b.turns++
	options[best].lastTurn = b.turns
	return best
}

func (b *Balancer) withFewest(options []*Option) (best int) {
	total := 0
	for _, o := range options {
		total += o.Weight
	}
	mustWait := func(o *Option) bool { return o.Suspect && (b.turns+1-o.lastTurn)*uint64(o.Weight) < uint64(total) }
	for i, o := range options {
		other := options[best]
		more := cmp.Or(cmp.Compare((o.Pairs+1)*int64(other.Weight), (other.Pairs+1)*int64(o.Weight)), cmp.Compare(o.lastTurn, other.lastTurn))
		if waits := mustWait(o); waits != mustWait(other) && !waits || waits == mustWait(other) && more < 0 {
			best = i
		}
	}
	return best
}

// inTurn is smooth weighted round robin: all earn their weights, and the richest pays for the turn.
func inTurn(options []*Option) (best int) {
	price := 0
	for i, o := range options {
		o.credit += o.Weight
		if price += o.Weight; o.credit > options[best].credit {
			best = i
		}
	}
	options[best].credit -= price
	return best
}

// bySource is weighted rendezvous hashing. Releases run side by side in an upgrade, so its answers must never change.
func bySource(client netip.Addr, options []*Option) (best int) {
	highest := 0.0
	for i, o := range options {
		if score := float64(o.Weight) / -math.Log(draw(client, o.Addr)); score > highest {
			best, highest = i, score
		}
	}
	return best
}

// draw returns a number that is above 0 and below 1.
func draw(client netip.Addr, backend netip.AddrPort) float64 {
	var key [34]byte
	*(*[16]byte)(key[:]), *(*[16]byte)(key[16:]) = client.As16(), backend.Addr().As16()
	key[32], key[33] = byte(backend.Port()>>8), byte(backend.Port())
	return (float64(xxhash.Sum64(key[:])>>12) + 0.5) / (1 << 52)
}
