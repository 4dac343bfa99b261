package agent

import (
	"sync"
	"sync/atomic"

	"github.com/tidewater/relay/internal/workerlink"
)

const (
	maxLinks        = 2048
	maxLinksPerUser = 512
	// maxBytesPerUser is twice what a gateway's snapshots may take, coming and going.
	maxBytesPerUser = 768 << 20
)

// A linkQuota keeps one user from taking every link, or all that links can make the agent hold.
type linkQuota struct {
	mu     sync.Mutex
	total  int
	byUser map[uint32]*share
}

// A share is what one user's links hold between them. It outlasts them, as their descriptors may.
type share struct {
	workerlink.Allowance
	links     int
	unmovable atomic.Int64
}

// take returns nil if the user may have no more links.
func (q *linkQuota) take(uid uint32) *share {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byUser == nil {
		q.byUser = map[uint32]*share{}
	}
	s := q.byUser[uid]
	if s == nil {
		// That is more than it can be asked to lend, so only a faulty worker meets it.
		s = &share{Allowance: workerlink.Allowance{MaxDescriptors: workerlink.DescriptorLimit() / 2, MaxBytes: maxBytesPerUser}}
		q.byUser[uid] = s
	}
	if q.total >= maxLinks || s.links >= maxLinksPerUser {
		return nil
	}
	q.total++
	s.links++
	return s
}

func (q *linkQuota) giveBack(s *share) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.total--
	s.links--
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
