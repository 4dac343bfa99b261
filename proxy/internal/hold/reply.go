package hold

import "slices"

// A reply follows what was published before it, so it may have to wait for a client that is behind.
// It does so in a queue, since a plan that waits keeps the client's next messages from the backend.

// maxReplies is how many bytes may be queued. They travel with the connection.
const maxReplies = 128 << 10

// A reply is one of the backend's messages, with its place in the log.
type reply struct {
	order
	after uint64
	total int // bytes, of this and of the queue's earlier ones
}

func (o order) size() int { return len(o.event.Content) + len("BINARY 20000\r\n\r\n") }

// isEarly reports whether the client must be given something before the plan's next order. It needs the lock.
func (s *socket) isEarly(o order) bool {
	if o.ends() || o.speaks() {
		return s.owes(s.Through)
	}
	return len(s.replies) > 0 && s.owes(0)
}

// queueReplies takes the rest of the plan, if that is only messages, and there is room. It needs the lock.
func (s *socket) queueReplies() bool {
	if s.sequel != nil || slices.ContainsFunc(s.orders, func(o order) bool { return o.closes() || o.control.Type != "" }) {
		return false
	}
	queue, total := s.replies, 0
	if len(queue) > 0 {
		total = queue[len(queue)-1].total
	}
	for _, o := range s.orders {
		if total += o.size(); o.message.Kind != 0 {
			queue = append(queue, reply{o, s.Through, total})
		}
		if len(queue) > 0 && total-queue[0].total+queue[0].size() > maxReplies {
			return false
		}
	}
	s.replies = queue
	return true
}

// sendReply reports whether the first reply's turn had come. It needs the lock.
func (o *outbox) sendReply() bool {
	first := o.replies[0]
	if o.topics.Len() > 0 && o.topics.Owed(first.after) {
		return false
	}
	if o.replies = o.replies[1:]; len(o.replies) == 0 {
		o.replies = nil
	}
	o.send(first.message)
	return true
}

func (o *outbox) hasReplies() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.replies) > 0
}
