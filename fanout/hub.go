package fanout

import "sync"

// A Hub shares one worker's messages among its subscribers. It has no I/O:
// somebody carries [Hub.Requests] to a router, and its batches to [Hub.Receive].
type Hub struct {
	archive Archive
	format  func(Message) []byte
	asking  chan struct{}
	writers writers

	mu     sync.Mutex // taken before any Subscriber's
	head   uint64     // the router has sent every wanted message up to this one
	latest uint64     // the highest that head has been; a new router may be behind the last
	topics map[string]*topic
	older  []*message // of an answer that has begun to arrive

	mark     Mark              // the latest that the hub has heard of
	brought  *Mark             // the last that a subscriber came with
	run      uint64            // of its router
	proved   map[uint64]uint64 // by run: up to where other routers' marks are known to be of the same history
	expiring uint64            // the log will not keep messages up to this one for long
	doubted  errand            // subscribers whose marks are not known to be
	behind   errand            // subscribers that are owed what only the archive has

	requests  [][]byte
	pressing  bool          // somebody waits for one of them
	asked     bool          // the router has yet to answer the last that were taken
	nextSync  chan struct{} // what Sync returns, until the router is asked
	syncs     []question
	questions uint64
	late      uint64 // until this question is answered, messages are ones that the hub has missed
}

type question struct {
	number   uint64
	answered chan struct{}
}

// NewHub returns a hub with no subscribers. format makes the bytes that they
// are to be sent, once for each message. It must not keep the payload.
func NewHub(archive Archive, format func(Message) []byte) *Hub {
	return &Hub{
		archive: archive, format: format, topics: map[string]*topic{},
		proved: map[uint64]uint64{}, asking: make(chan struct{}, 1),
	}
}

// Sync returns a channel that is closed once the hub has all that was published
// before this call. Concurrent callers share one round trip.
func (h *Hub) Sync() <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.sync()
}

func (h *Hub) sync() chan struct{} {
	if h.nextSync == nil {
		h.nextSync, h.questions = make(chan struct{}), h.questions+1
		h.request(kindSync, Message{Seq: h.questions})
	}
	return h.nextSync
}

// Late says that the hub has heard nothing for a while, as in a pause. What then comes all at once makes no subscriber Slow.
func (h *Hub) Late() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sync()
	h.late = h.questions
}

// Asking is signalled when there are Requests that somebody waits for, and the router has answered the last.
// So a busy router gets larger batches, not a longer queue.
func (h *Hub) Asking() <-chan struct{} { return h.asking }

// Requests takes the batches that are waiting to go to the router.
func (h *Hub) Requests() (batches [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.takeRequests()
}

func (h *Hub) takeRequests() (batches [][]byte) {
	if h.nextSync != nil {
		h.syncs, h.nextSync = append(h.syncs, question{h.questions, h.nextSync}), nil
	}
	batches, h.requests = h.requests, nil
	h.pressing, h.asked = false, h.asked || len(batches) > 0
	return batches
}

func (h *Hub) request(kind byte, m Message) {
	last := len(h.requests) - 1
	if last < 0 || overflows(h.requests[last], m) {
		h.requests, last = append(h.requests, nil), last+1
	}
	h.requests[last] = appendEntry(h.requests[last], kind, m)
	h.pressing = h.pressing || kind != kindDrop // a drop goes with the next request, or once it would save something
	h.ask()
}

func (h *Hub) ask() {
	if h.pressing && !h.asked {
		select {
		case h.asking <- struct{}{}:
		default:
		}
	}
}

// Receive takes the router's next batch, and has its messages written. It never
// waits for a subscriber. After an error the hub must be Reset.
func (h *Hub) Receive(batch []byte) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	defer h.ask()
	return eachEntry(batch, h.handle)
}

func (h *Hub) handle(e entry) {
	t := h.topics[string(e.topic)]
	if e.kind == kindMessage || e.kind == kindThrough {
		h.head, h.latest = e.seq, max(h.latest, e.seq)
	}
	switch {
	case e.kind == kindThrough:
		h.asked = false
	case e.kind == kindSynced:
		if h.late <= e.seq {
			h.late = 0
		}
		for len(h.syncs) > 0 && h.syncs[0].number <= e.seq {
			close(h.syncs[0].answered)
			h.syncs = h.syncs[1:]
		}
	case e.kind == kindMark:
		var m Mark
		if h.expiring = e.seq; m.UnmarshalBinary(e.payload) == nil && m.Seq >= h.mark.Seq {
			h.mark = m
		}
	case t == nil: // it was dropped, and the router had not heard
		h.pressing = len(h.requests) > 0
	case e.kind == kindMessage:
		t.deliver(h.newMessage(Message{Seq: e.seq, Topic: t.name, Payload: e.payload}), h.late > 0)
	case e.kind == kindOlder:
		h.older = append(h.older, h.newMessage(Message{Seq: e.seq, Topic: t.name, Payload: e.payload}))
	case e.kind == kindAnswer:
		t.answered(e.seq, h.older)
		h.older = nil
		h.tidy(t)
	}
}

// Reset begins a session with a router that knows nothing of this hub. Every
// subscriber carries on from where it was, as if it had moved here.
func (h *Hub) Reset() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.takeRequests()
	h.older, h.asked = nil, false
	for _, t := range h.topics {
		t.forget()
		if len(t.subs) == 0 {
			delete(h.topics, t.name)
		}
	}
	for _, t := range h.topics {
		for _, sub := range t.subs {
			sub.owner.pause()
			sub.owner.catchUp()
		}
	}
	h.sync() // whose answer is also that of any question that was lost
}

// A message is formatted once, and shared by every subscriber's queue.
type message struct {
	seq   uint64
	topic string
	data  []byte
}

func (h *Hub) newMessage(m Message) *message { return &message{m.Seq, m.Topic, h.format(m)} }
