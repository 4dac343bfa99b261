// Package fanout shares one worker's feed of messages among its subscribers,
// and lets a subscriber that has moved here carry on where it left off.
//
// All that a subscriber needs to move is a Position in each of its topics. The
// messages that it has not been sent stay behind: the target has them too.
package fanout

import (
	"bytes"
	"context"
	"strconv"
	"sync"

	"github.com/tidewater/relay/examples/tidewater/backbone"
)

// An Archive has the messages that are too old for a Hub's history.
type Archive interface {
	Fetch(ctx context.Context, after uint64) ([]backbone.Message, error)
}

// A message is formatted once, and shared by every subscriber's queue.
type message struct {
	seq   uint64
	topic string
	line  []byte
}

func newMessage(m backbone.Message) *message {
	var space [96]byte
	head := strconv.AppendUint(append(append(append(space[:0], "MSG "...), m.Topic...), ' '), m.Seq, 10)
	return &message{m.Seq, m.Topic, bytes.Join([][]byte{head, {' '}, m.Payload, {'\n'}}, nil)}
}

// A Hub knows who subscribes to what, and the recent messages.
type Hub struct {
	archive Archive
	turns   chan struct{} // bounds how many subscribers replay at once

	mu      sync.Mutex // taken before any Subscriber's
	history history
	topics  map[string][]*subscription // of live subscribers only
}

// NewHub returns a hub whose first message will be the one after head.
func NewHub(head uint64, archive Archive) *Hub {
	return &Hub{
		archive: archive,
		turns:   make(chan struct{}, 2),
		history: history{head: head},
		topics:  map[string][]*subscription{},
	}
}

// Deliver queues the feed's next message for its subscribers. It never waits
// for one.
func (h *Hub) Deliver(next backbone.Message) {
	m := newMessage(next)
	h.mu.Lock()
	defer h.mu.Unlock()
	if m.seq != h.history.head+1 {
		h.skipTo(m.seq - 1)
	}
	h.history.add(m)
	for _, sub := range h.topics[m.topic] {
		sub.offer(m)
	}
}

// skipTo gives up on messages that the backbone no longer has, and so on every
// subscriber that one of them may have been for.
func (h *Hub) skipTo(seq uint64) {
	h.history = history{head: seq}
	for _, subs := range h.topics {
		for _, sub := range subs {
			if sub.after < seq {
				sub.owner.fail()
			}
		}
	}
}

func (h *Hub) list(sub *subscription) {
	sub.index = len(h.topics[sub.topic])
	h.topics[sub.topic] = append(h.topics[sub.topic], sub)
}

func (h *Hub) unlist(sub *subscription) {
	subs := h.topics[sub.topic]
	last := len(subs) - 1
	if last == 0 {
		delete(h.topics, sub.topic)
		return
	}
	subs[sub.index] = subs[last]
	subs[sub.index].index = sub.index
	subs[last] = nil
	h.topics[sub.topic] = subs[:last]
}
