package handoff

import (
	"cmp"
	"slices"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// metBuckets are those of the fleet's that a gateway has had to do with. A failover can bring half a million in one step.
type metBuckets struct {
	byID   map[steering.Bucket]*bucket
	sorted []*bucket
	added  []*bucket // since the last inOrder
}

func (l *ledger) bucket(id steering.Bucket) *bucket {
	m := &l.met
	b := m.byID[id]
	if b == nil {
		b = &bucket{id: id}
		m.byID[id], m.added = b, append(m.added, b)
	}
	return b
}

// inOrder returns them by number.
func (m *metBuckets) inOrder() []*bucket {
	if len(m.added) == 0 {
		return m.sorted
	}
	slices.SortFunc(m.added, func(a, b *bucket) int { return cmp.Compare(a.id, b.id) })
	old, added := m.sorted, m.added
	all := slices.Grow(old, len(added))[:len(old)+len(added)]
	for len(added) > 0 { // from the end, so that each moves once
		last := added[len(added)-1]
		at, _ := slices.BinarySearchFunc(old, last.id, func(b *bucket, id steering.Bucket) int { return cmp.Compare(b.id, id) })
		copy(all[at+len(added):], old[at:])
		old, added = old[:at], added[:len(added)-1]
		all[at+len(added)] = last
	}
	m.sorted, m.added = all, nil
	return all
}
