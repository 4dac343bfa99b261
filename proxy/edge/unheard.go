package edge

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/proxy/edge/limit"
	"github.com/tidewater/relay/proxy/internal/awake"
)

// A pair is idle only if its peers had nothing to say. One behind a cut is silent too, and stays so for as long again, since TCP doubles its waits.
// So once half of a timeout has passed, the edge sees whether the peers' hosts answer. If one does not, the time begins again after that backoff.

// maxBackoff is the longest that TCP waits between two tries.
const maxBackoff = 2 * time.Minute

const never = time.Duration(math.MaxInt64)

var processStart = time.Now()

// An excuse is the time until which a peer may be unable to make itself heard. It moves with its pair.
type excuse struct{ until atomic.Int64 }

// extend has it last until d from now, which may be in the past.
func (x *excuse) extend(d time.Duration) {
	until := int64(max(1, time.Since(processStart)+d))
	for old := x.until.Load(); old < until && !x.until.CompareAndSwap(old, until); {
		old = x.until.Load()
	}
}

// since is negative while it lasts.
func (x *excuse) since() time.Duration {
	if until := x.until.Load(); until != 0 {
		return time.Since(processStart) - time.Duration(until)
	}
	return never
}

// lookForCut is for a pair that has been quiet for half of its timeout.
func (p *pair) lookForCut(timeout time.Duration) {
	if silence := p.client.socket.Unanswered(timeout / 2); silence > 0 {
		p.excuse.extend(min(silence, maxBackoff))
	}
}

// A lapse is the agent's answer. It alone knows of a time in which the whole host stood still.
type lapse struct {
	since time.Duration // zero until the backoff has ended
	asked time.Time
}

// sinceLapse asks the agent, unless its last answer is newer than maxAge.
func (e *Edge) sinceLapse(maxAge time.Duration) time.Duration {
	if last := e.lapse.Load(); last != nil && time.Since(last.asked) < maxAge {
		return last.since
	}
	since, lapsed := e.SinceLapse()
	if !lapsed {
		since = never
	}
	e.lapse.Store(&lapse{since, time.Now()})
	return since
}

// excuseLeft is for a move. The next gateway's agent knows nothing of a lapse here, and this one does not say when its backoff ends.
func (p *pair) excuseLeft() time.Duration {
	if last := p.listener.edge.lapse.Load(); last != nil && last.since == 0 && time.Since(last.asked) < maxBackoff {
		return maxBackoff
	}
	return max(0, -p.excuse.since())
}

// excuseWait starts a web client's time again after a cut. It returns when to look next.
func (p *pair) excuseWait(timeout time.Duration) (next time.Duration) {
	w := &p.web.wait
	left := w.limit.Left()
	if left > timeout/2 && p.excuse.since() >= 0 {
		return left - timeout/2
	}
	p.lookForCut(timeout)
	since := p.excuse.since()
	if left <= 0 {
		since = min(since, p.listener.edge.sinceLapse(limit.Tick))
	}
	if since < timeout-max(left, 0) {
		w.limit = awake.After(timeout - since)
	}
	return min(w.limit.Left(), timeout/idleLooks)
}
