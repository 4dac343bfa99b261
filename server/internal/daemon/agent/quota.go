package agent

import "sync"

const (
	maxLinks        = 2048
	maxLinksPerUser = 512
)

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
	if q.byUser == nil {
		q.byUser = map[uint32]int{}
	}
	q.total++
	q.byUser[uid]++
	return true
}

func (q *linkQuota) giveBack(uid uint32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.total--
	if q.byUser[uid]--; q.byUser[uid] == 0 {
		delete(q.byUser, uid)
	}
}
