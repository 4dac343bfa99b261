package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// tryToLeave offers b, on a kernel with empty accept queues and theFlow in TIME_WAIT, up to the Prepare.
func tryToLeave(n *Node, b *bucket) Prepare {
	if slices.Contains(n.Step(0, admitAt(n, 0, b)), Action(ListSockets{})) {
		n.Step(0, Listed{Ended: []steering.Flow{theFlow}, Took: time.Second})
	}
	n.Step(0, Flushed{7})
	return bodies[Prepare](n.Step(0, Dumped{Handoff: 7}))[0]
}

// The connection began and ended unreported. Its last ACK may have been lost.
func TestATimeWaitThatAFloodHidMovesWithItsBucket(t *testing.T) {
	listed := Listed{Took: time.Second} // so the next handoff would only poll the workers
	for how, hide := range map[string]func(*Node, *bucket){
		"its reports are late": func(*Node, *bucket) {},
		"its worker had no link": func(n *Node, _ *bucket) {
			n.Step(0, listed)
			n.Step(0, Joined{Worker: 2, Port: vip.Port()})
		},
		"its worker has left": func(n *Node, _ *bucket) {
			n.Step(0, listed)
			n.Step(0, Left{Worker: 1})
		},
		"its reports came in the last handoff": func(n *Node, b *bucket) {
			n.Step(0, listed)
			tryToLeave(n, b)
			n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
			n.Step(0, Closed{Worker: 1, Socket: 1})
		},
		"its worker did not answer the poll": func(n *Node, b *bucket) {
			n.Step(0, listed)
			tryToLeave(n, b)
			n.Step(0, from(there, 7, Vote{}))
			n.Step(0, Listed{Ended: []steering.Flow{theFlow}, Took: time.Second})
		},
	} {
		n, b := owner()
		n.Step(0, Missed{})
		if hide(n, b); !b.free() {
			t.Errorf("%s: the bucket has left without it", how)
		} else if ended := tryToLeave(n, b).Ended; len(ended) != 1 || ended[0].Flow != theFlow {
			t.Errorf("%s: the target is told of %v, so a repeat of the client's last FIN will draw a reset", how, ended)
		}
	}
}

// The kernel keeps a committed handoff's sockets for a moment, and the ledger does not. Each list would call for the next.
func TestWhatACommitLeavesInTheKernelCallsForNoMoreLists(t *testing.T) {
	n, b := owner()
	n.Step(0, Missed{})
	tryToLeave(n, b)
	if n.Step(0, from(there, 7, Vote{})); n.sourceOf(b).state != committed {
		t.Fatal("it has not committed")
	}
	for _, left := range []Listed{{Flows: []steering.Flow{theFlow}}, {Ended: []steering.Flow{theFlow}}} {
		left.Took = time.Second
		if n.Step(0, left); n.nextList == 0 {
			t.Errorf("after %+v the next handoff's freeze has a list too", left)
		}
	}
}
