// Package placement decides which buckets go where. It does no I/O.
package placement

import (
	"cmp"
	"slices"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Target is a gateway that can take buckets, and what it has already.
type Target struct {
	Peer           steering.Peer
	Conns, Buckets int
	// Sharers counts the sources that are filling it, if that is known. Each expects the others to give as much as it does.
	Sharers int
	handoff.Fitness
}

// Take counts b as t's.
func (t *Target) Take(b Batch) {
	n := max(t.Sharers, 1)
	t.Conns, t.Buckets, t.Room = t.Conns+n*b.Conns, t.Buckets+n*len(b.Buckets), max(t.Room-n*b.room(), 0)
}

// suits reports whether b had better go to t than to other: to one with room for it, and then to the lighter.
func (t Target) suits(b Batch, other Target) bool {
	if room, others := min(t.Room, b.room()), min(other.Room, b.room()); room != others {
		return room > others
	}
	return t.Conns+t.Buckets < other.Conns+other.Buckets
}

// A Batch is the buckets of one handoff.
type Batch struct {
	Target  steering.Peer
	Buckets []steering.Bucket
	Conns   int
	Strays  int
	Ended   int
	Worker  uint64 // of its first load
}

// Weight is the work of moving a batch, as in [steering.Load.Weight].
func (b Batch) Weight() int {
	return b.Conns + len(b.Buckets) + (b.Strays+b.Ended)/steering.WritesPerConn
}

// room is what a batch may come to take of its target's workers, which is nothing for what has ended.
func (b Batch) room() int {
	b.Ended = 0
	return b.Weight()
}

// Spread packs loads into batches of about the given weight, and gives each to
// the lightest target that has room. It keeps each worker's loads together,
// because a handoff wakes each of its workers twice and waits for the slowest.
func Spread(loads []steering.Load, targets []Target, weight int) []Batch {
	loads = slices.Clone(loads)
	slices.SortStableFunc(loads, func(a, b steering.Load) int { return cmp.Compare(a.Worker, b.Worker) })
	var batches []Batch
	for _, l := range loads {
		if len(batches) == 0 || batches[len(batches)-1].Weight()+l.Weight() > weight {
			batches = append(batches, Batch{Worker: l.Worker})
		}
		b := &batches[len(batches)-1]
		b.Buckets = append(b.Buckets, l.Bucket)
		b.Conns += l.Conns
		b.Strays += l.Strays
		b.Ended += l.Ended
	}

	targets = slices.Clone(targets)
	for i := range batches {
		lightest := &targets[0]
		for j := range targets {
			if t := &targets[j]; t.suits(batches[i], *lightest) {
				lightest = t
			}
		}
		batches[i].Target = lightest.Peer
		lightest.Take(batches[i])
	}
	return batches
}

// Fullest returns the loads that have connections, with those first that save the most for the least work.
func Fullest(loads []steering.Load) []steering.Load {
	full := slices.DeleteFunc(slices.Clone(loads), func(l steering.Load) bool { return l.Conns == 0 })
	if len(full) == 0 {
		return loads
	}
	overhead := func(l steering.Load) int { return steering.WritesPerConn + l.Strays + l.Ended }
	slices.SortStableFunc(full, func(a, b steering.Load) int { return cmp.Compare(b.Conns*overhead(a), a.Conns*overhead(b)) })
	return full
}

// Pick chooses loads that add up to conns, or as near as one bucket allows.
func Pick(loads []steering.Load, conns int) []steering.Load {
	var picked, rest []steering.Load
	for _, l := range loads {
		switch {
		case l.Conns == 0:
		case l.Conns <= conns:
			picked = append(picked, l)
			conns -= l.Conns
		default:
			rest = append(rest, l)
		}
	}
	if conns > 0 && len(rest) > 0 {
		smallest := slices.MinFunc(rest, func(a, b steering.Load) int { return cmp.Compare(a.Conns, b.Conns) })
		if len(picked) == 0 || smallest.Conns < 2*conns {
			picked = append(picked, smallest)
		}
	}
	return picked
}

// Deal gives out all the buckets of a new fleet, in turn.
func Deal(buckets uint32, owners []steering.Peer) []steering.Holdings {
	holdings := make([]steering.Holdings, len(owners))
	for i, owner := range owners {
		holdings[i].Owner = owner
	}
	for b := range buckets {
		h := &holdings[int(b)%len(owners)]
		h.Claims = append(h.Claims, steering.Claim{Bucket: steering.Bucket(b), Epoch: 1})
	}
	return holdings
}
