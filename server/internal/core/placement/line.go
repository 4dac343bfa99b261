package placement

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// perTurn is how many successors each failed gateway adds. Each must read a census, so that is also how many do so at once.
const perTurn = 16

// A line is the order in which gateways are called on to inherit. It depends on nothing but the
// members, so all who have the same members agree on it. It is shuffled anew by each failure.
type line struct {
	gateways []fleet.Gateway
	turns    int // one for each gateway that is down
}

func lineOf(m fleet.Members) (l line) {
	var seed uint64
	for _, g := range m.Gateways {
		if !g.Down() {
			l.gateways = append(l.gateways, g)
		} else if g.Mode != fleet.Drained {
			seed, l.turns = seed+number(g.Addr), l.turns+1
		}
	}
	slices.SortFunc(l.gateways, func(a, b fleet.Gateway) int { return cmp.Compare(score(a.Addr, seed), score(b.Addr, seed)) })
	l.turns = max(l.turns, 1)
	return l
}

func number(addr netip.Addr) uint64 {
	bytes := addr.As16()
	return binary.BigEndian.Uint64(bytes[8:])
}

// score mixes as SplitMix64 does.
func score(addr netip.Addr, key uint64) uint64 {
	x := number(addr)<<32 + key
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// pick is a rendezvous hash, so a gateway that has taken its share gets no second one when the members change.
func pick(successors []steering.Peer, bucket int) (best steering.Peer) {
	var highest uint64
	for _, p := range successors {
		if s := score(p.Addr, uint64(bucket)); s >= highest {
			best, highest = p, s
		}
	}
	return best
}

// Turn returns how long self should leave it to others to inherit what a failed gateway
// holds, judging without a census. It is zero for the first successors.
func Turn(m fleet.Members, failed steering.Holdings, self steering.Peer) int {
	if failed.Owner.Addr == self.Addr ||
		slices.ContainsFunc(failed.Intents, func(i steering.Intent) bool { return i.Target == self }) ||
		slices.ContainsFunc(failed.Commits, func(c steering.Commit) bool { return c.Target == self }) {
		return 0
	}
	return lineOf(m).turn(self)
}

// SuccessorsTurn is for one that has already inherited, and so need not wait for those who have not.
func SuccessorsTurn(m fleet.Members, self steering.Peer) int {
	l := lineOf(m)
	return l.turn(self) % l.turns
}

func (l line) turn(self steering.Peer) int {
	ahead := 0
	for _, g := range l.gateways {
		if g.Peer == self {
			break
		} else if g.TakesBuckets() {
			ahead++
		}
	}
	return ahead / perTurn
}
