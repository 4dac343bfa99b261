package backbone

import (
	"encoding/binary"
	"time"

	"github.com/nats-io/nats.go"
)

const (
	// broadcastInterval is the least time between broadcasts, unless one is full.
	// Waking every worker for every message would cost more than serving clients.
	broadcastInterval = 2 * time.Millisecond
	broadcastBytes    = 128 << 10
	storedBacklog     = 1 << 15 // messages beyond this are dropped, and fetched later

	entryHeader = 8 + 4 // a message's number and length
)

// broadcast passes stored messages on to the workers, in batches, until the
// server closes.
func (s *Server) broadcast(stored <-chan *nats.Msg) {
	var batch []byte
	for {
		select {
		case m := <-stored:
			batch = appendEntry(batch[:0], m)
		case <-s.closed:
			return
		}
		for len(stored) > 0 && len(batch) < broadcastBytes {
			batch = appendEntry(batch, <-stored)
		}
		_ = s.local.Publish(liveSubject, batch) // workers fetch what they miss
		if len(batch) < broadcastBytes {
			time.Sleep(broadcastInterval)
		}
	}
}

func appendEntry(batch []byte, m *nats.Msg) []byte {
	seq, err := sequence(m)
	if err != nil {
		return batch
	}
	batch = binary.BigEndian.AppendUint64(batch, seq)
	batch = binary.BigEndian.AppendUint32(batch, uint32(len(m.Data)))
	return append(batch, m.Data...)
}

// cutEntry returns a batch's first message, if it has one.
func cutEntry(batch []byte) (m Message, rest []byte, ok bool) {
	if len(batch) < entryHeader {
		return Message{}, nil, false
	}
	seq, length, rest := binary.BigEndian.Uint64(batch), binary.BigEndian.Uint32(batch[8:]), batch[entryHeader:]
	if int(length) > len(rest) {
		return Message{}, nil, false
	}
	return decode(seq, rest[:length]), rest[length:], true
}
