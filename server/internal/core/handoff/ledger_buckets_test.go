package handoff

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestBucketsComeInOrderHoweverTheyWereMet(t *testing.T) {
	n := newNode(0)
	dice := rand.New(rand.NewPCG(1, 1))
	var want []steering.Bucket
	for range 100 {
		for range dice.IntN(8) {
			id := steering.Bucket(dice.IntN(256))
			want = appendNew(want, n.bucket(id).id)
		}
		slices.Sort(want)
		if !slices.EqualFunc(n.met.inOrder(), want, func(b *bucket, id steering.Bucket) bool { return b.id == id }) {
			t.Fatalf("they are not %v", want)
		}
	}
}

// A successor's share lies between its own buckets. To make a place for each as it came was quadratic.
func TestMeetingABucketMovesNoOther(t *testing.T) {
	n := newNode(0)
	n.bucket(2)
	before := slices.Clone(n.met.inOrder())
	if n.bucket(1); !slices.Equal(n.met.sorted, before) {
		t.Error("the sorted list has changed")
	}
}

func BenchmarkInheritingAShareOfAMillionBuckets(b *testing.B) {
	const buckets = 1 << 20
	var own, share Inherit
	for id := steering.Bucket(0); id+1 < buckets; id += 3 {
		if own.Claims = append(own.Claims, steering.Claim{Bucket: id, Epoch: 1}); id%2 == 0 {
			share.Claims = append(share.Claims, steering.Claim{Bucket: id + 1, Epoch: 2})
		}
	}
	for b.Loop() {
		n, _ := Recover(Config{Self: here, Layout: steering.Layout{Buckets: buckets}}, 0, Leftovers{})
		n.Step(0, own)
		n.Holdings()
		n.Step(0, share)
		n.Holdings()
	}
}
