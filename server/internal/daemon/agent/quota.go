package agent

import "sync"

const (
	maxLinks        = 2048
	maxLinksPerUser = 512
)

// An inheritedLink was made by the last agent, for a worker that it had admitted. It is never refused,
// and counts against that worker's user once it has been read.
type inheritedLink struct{ Link }

// A linkQuota keeps one user from taking every link.
type linkQuota struct {
	mu     sync.Mutex
	total  int
	byUser map[uint32]int
}

func (q *linkQuota) take(uid uint32) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.total >= maxLinks || q.byUser[uid] >= maxLinksPerUser {
		return false
	}
	q.count(uid)
	return true
}

// charge counts a link that cannot be refused.
func (q *linkQuota) charge(uid uint32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.count(uid)
}

func (q *linkQuota) count(uid uint32) {
	if q.byUser == nil {
		q.byUser = map[uint32]int{}
	}
	q.total++
	q.byUser[uid]++
}

func (q *linkQuota) giveBack(uid uint32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.total--
	if q.byUser[uid]--; q.byUser[uid] == 0 {
		delete(q.byUser, uid)
	}
}
