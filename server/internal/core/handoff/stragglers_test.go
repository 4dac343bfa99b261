package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// scattered returns a Node that has two stragglers in each of so many buckets.
func scattered(count int) *Node {
	n := newNode(0)
	for i := 1; len(n.sockets) < 2*count; i++ {
		if b := n.bucketOf(nthFlow(i)); int(b.id) < count && len(b.entries) < 2 {
			n.own(b, 5)
			n.Step(0, Opened{Worker: 1, Socket: SocketID(i), Flow: nthFlow(i)})
		}
	}
	leaveAll(n)
	return n
}

func followUpSizes(n *Node, now time.Duration) (sizes []int) {
	n.Step(now, Tick{})
	for _, s := range n.sources {
		if s.turn == usual {
			sizes = append(sizes, len(s.parts))
		}
	}
	return sizes
}

func TestFollowUpsTakeSeveralBucketsUnderABound(t *testing.T) {
	n := scattered(maxFollowUps*followUpSize/2 + 1)
	if got := followUpSizes(n, 0); !slices.Equal(got, slices.Repeat([]int{followUpSize / 2}, maxFollowUps)) {
		t.Errorf("the follow-ups have %v buckets", got)
	}
}

func TestAFollowUpWeighsTheStragglersThatHaveEnded(t *testing.T) {
	n := scattered(4)
	for id := range steering.Bucket(4) {
		b := n.bucket(id)
		for _, f := range endIn(n, b, followUpSize/2*steering.WritesPerConn) {
			n.pin(b.entry(f))
		}
	}
	if got := followUpSizes(n, 0); !slices.Equal(got, []int{1, 1, 1, 1}) {
		t.Errorf("the follow-ups have %v buckets", got)
	}
}

// An owner of the last release refuses every follow-up that has several.
func TestBucketsThatWereRefusedTogetherAskAgainOneByOne(t *testing.T) {
	n := scattered(3)
	followUpSizes(n, 0)
	if has[Destroy](n.Step(0, from(there, n.sources[0].id, Refuse{Reason: reason.Stale.Because("no"), Disowned: true}))) {
		t.Error("it ended stragglers, though the refusal may have been for another bucket's")
	}
	if got := followUpSizes(n, 2*retryInterval); !slices.Equal(got, []int{1, 1, 1}) {
		t.Errorf("the follow-ups have %v buckets", got)
	}
}

func TestStragglersThatKeepFailingDoNotTakeEveryTurn(t *testing.T) {
	n := scattered(3 * maxFollowUps)
	tried := map[*bucket]bool{}
	for _, e := range n.sockets {
		e.alone = true
	}
	for round := range time.Duration(3) {
		followUpSizes(n, round*2*retryInterval)
		for _, s := range slices.Clone(n.sources) {
			if s.abort(targetDown); s.turn == usual {
				tried[s.parts[0]] = true
			}
		}
	}
	if len(tried) != 3*maxFollowUps {
		t.Errorf("only %d buckets had a turn", len(tried))
	}
}
