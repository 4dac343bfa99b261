// Package fanout delivers published messages to subscribers that may move
// between workers: each message once, in order.
//
//	publishers -> log -> Router -> Hub -> Subscriber -> connection
//	              one    a few     one in each worker
//
// The log gives every message a number. A [Router] reads all of it, and passes
// each [Hub] only the topics that its subscribers want. Package backbone is the
// log, and the network between the two.
//
// All that a subscriber needs to move is a [Position] in each of its topics.
// The messages that it has not been sent stay behind: the target gets them from
// its router, or if they are old, from the log.
package fanout

import "context"

// A Message is a publication that has its place in the log. Places are
// numbered from 1, with no gaps.
type Message struct {
	Seq     uint64
	Topic   string
	Payload []byte
	Stamp   uint64 // when the log took it, in nanoseconds. Only a router is told
}

// An Archive is the log, for messages that are too old for a router.
type Archive interface {
	// Fetch returns one or more of the messages that follow the given one, or
	// else the oldest that are kept.
	Fetch(ctx context.Context, after uint64) ([]Message, error)
}

// messageOverhead is roughly what a message costs in memory besides its bytes.
const messageOverhead = 80
