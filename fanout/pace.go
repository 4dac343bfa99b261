package fanout

// After a cut or a long move, a subscriber may be owed more than its queue holds, through no fault of its own.
// It is then paced: given more as it takes some, and Slow only if it loses another MaxBacklog of ground.

const (
	// pacedBacklog leaves room for a burst at the moment that it has caught up.
	pacedBacklog = MaxBacklog / 2
	refillBelow  = MaxBacklog / 4
)

// A pace is guarded by its queue's lock.
type pace struct {
	arrears int    // how much more has been published than taken
	refill  func() // to be called once there is room
}

// pushMissed queues a message from the past. If there is no room, the subscriber stops before it, and catches up again when there is.
func (s *Subscriber) pushMissed(m *message) (pushed bool) {
	if !s.hasRoom(len(m.data)) {
		s.stopWaiting()
		s.offered, s.full = m.seq-1, true
		return false
	}
	if s.push(m) {
		s.wake()
	}
	return true
}

// hasRoom arranges a refill if there is none.
func (s *Subscriber) hasRoom(size int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.bytes <= refillBelow, s.bytes+size <= pacedBacklog, s.pace == nil && s.bytes+size <= MaxBacklog:
		return true
	case s.pace == nil:
		s.pace = new(pace)
	}
	s.pace.refill = s.refill
	return false
}

func (s *Subscriber) refill() {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if s.full {
		s.full = false
		s.catchUp()
	}
}

// shrink is called, with mu held, when so many bytes have left the queue.
func (q *queue) shrink(size int) {
	if q.bytes -= size; q.pace == nil {
		return
	}
	if q.pace.arrears = max(q.pace.arrears-size, 0); q.pace.refill != nil && q.bytes <= refillBelow {
		go q.pace.refill() // the hub's lock comes first
		q.pace.refill = nil
	}
}

// losesGround notes a new message that cannot be queued yet, and reports whether that is one too many.
func (q *queue) losesGround(size int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.pace == nil || q.failure != 0 {
		return false
	}
	q.pace.arrears += size
	return q.pace.arrears > MaxBacklog
}

func (q *queue) stopPacing() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pace = nil
}
