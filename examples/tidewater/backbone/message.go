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

func decode(m *nats.Msg) (Message, error) {
	seq, err := strconv.ParseUint(m.Header.Get(nats.JSSequence), 10, 64)
	if err != nil {
		return Message{}, fmt.Errorf("message without a sequence number: %v", m.Header)
	}
	topic, payload, _ := bytes.Cut(m.Data, []byte(" "))
	return Message{Seq: seq, Topic: string(topic), Payload: payload}, nil
}
