package fanout

import (
	"encoding/binary"
	"errors"
)

// A hub and its router each send the other batches of entries, which must arrive whole and in order.
const (
	// From the hub.
	kindWant = iota // the topic's messages after seq, and all later ones
	kindDrop        // no more of the topic
	kindSync        // answer once all that is in the log now has been sent; seq names the question

	// From the router.
	kindMessage // the next message of any wanted topic
	kindOlder   // a message of the answer that follows
	kindAnswer  // to a want: the older messages just sent are all of the topic's after seq
	kindThrough // every wanted message up to seq has been sent. It begins the answer to any batch
	kindSynced  // the answer to a sync
	kindMark    // ends each batch: the payload is the router's mark, and messages up to seq are expiring
)

// batchBytes is the size at which a batch is full. A larger message has one to itself.
const batchBytes = 128 << 10

func overflows(batch []byte, m Message) bool {
	return len(batch) > 0 && len(batch)+len(m.Topic)+len(m.Payload) > batchBytes
}

var errBadBatch = errors.New("fanout: a batch is malformed")

type entry struct {
	kind    byte
	seq     uint64
	topic   []byte
	payload []byte
}

func appendEntry(batch []byte, kind byte, m Message) []byte {
	batch = binary.AppendUvarint(append(batch, kind), m.Seq)
	batch = append(binary.AppendUvarint(batch, uint64(len(m.Topic))), m.Topic...)
	return append(binary.AppendUvarint(batch, uint64(len(m.Payload))), m.Payload...)
}

func eachEntry(batch []byte, visit func(entry)) error {
	for len(batch) > 0 {
		e := entry{kind: batch[0]}
		var n int
		if e.seq, n = binary.Uvarint(batch[1:]); n <= 0 {
			return errBadBatch
		}
		batch = batch[1+n:]
		for _, field := range []*[]byte{&e.topic, &e.payload} {
			length, n := binary.Uvarint(batch)
			if n <= 0 || length > uint64(len(batch)-n) {
				return errBadBatch
			}
			*field, batch = batch[n:][:length], batch[n:][length:]
		}
		visit(e)
	}
	return nil
}
