package backbone

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/nats-io/nats.go"
)

// A Message is a publication that has its place in the order. Places are
// numbered from 1, with no gaps.
type Message struct {
	Seq     uint64
	Topic   string
	Payload []byte
}

// A Publication is a message on its way to the backbone. However often one ID
// is published, and from whichever gateway, it makes one Message.
type Publication struct {
	ID      string
	Topic   string
	Payload []byte
}

func (p Publication) encode() *nats.Msg {
	return &nats.Msg{
		Subject: publishSubject,
		Header:  nats.Header{nats.MsgIdHdr: {p.ID}},
		Data:    fmt.Appendf(nil, "%s %s", p.Topic, p.Payload),
	}
}

func decode(seq uint64, data []byte) Message {
	topic, payload, _ := bytes.Cut(data, []byte(" "))
	return Message{Seq: seq, Topic: string(topic), Payload: payload}
}

// sequence returns the number of a message that comes from the stream.
func sequence(m *nats.Msg) (uint64, error) {
	return strconv.ParseUint(m.Header.Get(nats.JSSequence), 10, 64)
}
