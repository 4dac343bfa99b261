package agent

import (
	"sync"
	"sync/atomic"

	"github.com/tidewater/relay/internal/workerlink"
)

const (
	// maxDescriptorsPerUser is twice what it can be asked to lend.
	maxDescriptorsPerUser = 1 << 14
	// maxBytesPerUser is twice what a gateway's snapshots may take, coming and going.
	maxBytesPerUser = 768 << 20
)

// A linkQuota keeps one user from taking all that links can make the agent hold, and all users together from taking its last descriptors.
type linkQuota struct {
	mu     sync.Mutex
	all    workerlink.Allowance
	byUser map[uint32]*share
}

// A share is what one user's links hold between them. It outlasts them, as their descriptors may.
type share struct {
	workerlink.Allowance
	links     int
	linked    workerlink.Tab // a descriptor for each
	unmovable atomic.Int64
}

// take returns nil if the user may have no more links.
func (q *linkQuota) take(uid uint32) *share {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byUser == nil {
		q.byUser = map[uint32]*share{}
		limit := workerlink.DescriptorLimit()
		q.all.MaxDescriptors = limit - loansWithin(limit) - limit/16 // which is for the agent itself
	}
	s := q.byUser[uid]
	if s == nil {
		s = &share{Allowance: workerlink.Allowance{MaxDescriptors: min(workerlink.DescriptorLimit()/2, maxDescriptorsPerUser), MaxBytes: maxBytesPerUser, Among: &q.all}}
		s.linked.Of, q.byUser[uid] = &s.Allowance, s
	}
	// The rest is kept for its handoffs.
	if s.links >= s.MaxDescriptors/4 || s.linked.Set(s.links+1, 0) != nil {
		_ = s.linked.Set(s.links, 0)
		return nil
	}
	s.links++
	return s
}

func (q *linkQuota) giveBack(s *share) {
	q.mu.Lock()
	defer q.mu.Unlock()
	s.links--
	_ = s.linked.Set(s.links, 0)
}

// charge counts the descriptors that have come against their user's share.
func (s *reader) charge(entries []workerlink.Entry) error {
	for i := range entries {
		if entries[i].HasFD {
			s.received += 1 + len(entries[i].Legs)
		}
	}
	return s.tab.Set(s.received, 0)
}

// settle ends that once each is either a loan, which the Node bounds, or closed.
func (s *reader) settle(w *worker) {
	if s.received == 0 {
		return
	}
	paid := s.tab
	s.tab, s.received = workerlink.Tab{Of: paid.Of}, 0
	pay := func() { s.ops.errands.do(w.uid, func() { _ = paid.Set(0, 0) }) }
	s.heard = append(s.heard, task{run: func(*loop) { pay() }})
}
