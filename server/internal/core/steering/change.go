package steering

import (
	"cmp"
	"slices"
)

// A Change is the difference between two versions of a gateway's holdings.
type Change struct{ Removed, Added Holdings }

// Len returns how many claims, intents, buckets and commits h lists.
func (h Holdings) Len() int {
	return len(h.Claims) + len(h.Intents) + len(h.Inherited) + len(h.WithStragglers) + len(h.Expected) + len(h.Commits)
}

// Since returns what turns before into h.
func (h Holdings) Since(before Holdings) Change {
	c := Change{Holdings{Owner: h.Owner}, Holdings{Owner: h.Owner}}
	c.Removed.Claims, c.Added.Claims = difference(before.Claims, h.Claims, Claim.bucket)
	c.Removed.Intents, c.Added.Intents = difference(before.Intents, h.Intents, Intent.bucket)
	c.Removed.Inherited, c.Added.Inherited = difference(before.Inherited, h.Inherited, Claim.bucket)
	c.Removed.WithStragglers, c.Added.WithStragglers = difference(before.WithStragglers, h.WithStragglers, func(b Bucket) Bucket { return b })
	c.Removed.Expected, c.Added.Expected = difference(before.Expected, h.Expected, Claim.bucket)
	c.Removed.Commits, c.Added.Commits = difference(before.Commits, h.Commits, func(Commit) Bucket { return 0 })
	return c
}

// After returns h with changes applied in order. Its lists are then in no particular order.
func (h Holdings) After(changes []Change) Holdings {
	if len(changes) == 0 {
		return h
	}
	h.Claims = replay(h, changes, func(h Holdings) []Claim { return h.Claims })
	h.Intents = replay(h, changes, func(h Holdings) []Intent { return h.Intents })
	h.Inherited = replay(h, changes, func(h Holdings) []Claim { return h.Inherited })
	h.WithStragglers = replay(h, changes, func(h Holdings) []Bucket { return h.WithStragglers })
	h.Expected = replay(h, changes, func(h Holdings) []Claim { return h.Expected })
	h.Commits = replay(h, changes, func(h Holdings) []Commit { return h.Commits })
	return h
}

func (c Claim) bucket() Bucket { return c.Bucket }

// difference goes through both lists bucket by bucket. They are long, nearly the
// same and nearly always in order, so that is several times cheaper than a map.
func difference[T comparable](before, after []T, bucket func(T) Bucket) (removed, added []T) {
	return missing(before, after, bucket), missing(after, before, bucket)
}

// missing returns the items that other lacks.
func missing[T comparable](items, other []T, bucket func(T) Bucket) (lacking []T) {
	items, other = byBucket(items, bucket), byBucket(other, bucket)
	for _, item := range items {
		b := bucket(item)
		for len(other) > 0 && bucket(other[0]) < b {
			other = other[1:]
		}
		same := 0
		for same < len(other) && bucket(other[same]) == b {
			same++
		}
		if !slices.Contains(other[:same], item) {
			lacking = append(lacking, item)
		}
	}
	return lacking
}

func byBucket[T any](items []T, bucket func(T) Bucket) []T {
	order := func(a, b T) int { return cmp.Compare(bucket(a), bucket(b)) }
	if slices.IsSortedFunc(items, order) {
		return items
	}
	return slices.SortedFunc(slices.Values(items), order)
}

func replay[T comparable](base Holdings, changes []Change, list func(Holdings) []T) (items []T) {
	present := map[T]bool{} // of those that any change names
	var added []T
	for _, c := range changes {
		for _, item := range list(c.Removed) {
			present[item] = false
		}
		for _, item := range list(c.Added) {
			present[item], added = true, append(added, item)
		}
	}
	for _, item := range list(base) {
		if _, changed := present[item]; !changed {
			items = append(items, item)
		}
	}
	for _, item := range added {
		if present[item] {
			items, present[item] = append(items, item), false
		}
	}
	return items
}
