package backbone

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/textproto"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout"
)

// A Publication is a message on its way to the backbone. However often one ID
// is published, and from whichever gateway, it makes one message.
type Publication struct {
	ID      string // any bytes. With none, each call of Publish makes a new message
	Topic   string
	Payload []byte
}

const (
	// MaxPublication is the most that a publication's ID, topic and payload may come to.
	// It is less on a NATS whose max_payload is under the default.
	MaxPublication = 1<<20 - envelope
	// envelope is room for what NATS and a router put around a message.
	envelope = 1 << 10
	maxID    = 16 << 10
)

// ErrTooLarge refuses a publication that could not be delivered. None of that call's is published.
var ErrTooLarge = errors.New("backbone: the publication is too large")

func (p Publication) size() int { return len(p.ID) + len(p.Topic) + len(p.Payload) }

func (p Publication) exceeds(limit int) bool {
	return len(p.ID) > maxID || p.size() > limit
}

// A keyed is a publication with the name that NATS knows it by.
type keyed struct {
	Publication
	key string
}

const digestPrefix = "fanout.sha256:"

// withKeys digests the IDs that a header cannot carry: NATS trims its ends, and makes spaces of its line breaks.
// The others stay as they are, as in the messages that a log already has.
func withKeys(pubs []Publication) []keyed {
	all := make([]keyed, len(pubs))
	for i, p := range pubs {
		key := p.ID
		if key == "" {
			key = rand.Text()
		} else if key != textproto.TrimString(key) || strings.ContainsAny(key, "\r\n") || strings.HasPrefix(key, digestPrefix) {
			key = fmt.Sprintf("%s%x", digestPrefix, sha256.Sum256([]byte(key)))
		}
		all[i] = keyed{p, key}
	}
	return all
}

func (p keyed) encode() *nats.Msg {
	return &nats.Msg{
		Subject: publishSubject,
		Header:  nats.Header{nats.MsgIdHdr: {p.key}},
		Data:    append(append(binary.AppendUvarint(nil, uint64(len(p.Topic))), p.Topic...), p.Payload...),
	}
}

// decode takes a message that comes from the stream.
func decode(m *nats.Msg) (fanout.Message, error) {
	seq, errSeq := strconv.ParseUint(m.Header.Get(nats.JSSequence), 10, 64)
	at, errTime := time.Parse(time.RFC3339Nano, m.Header.Get(nats.JSTimeStamp))
	decoded := fanout.Message{Seq: seq, Stamp: stamp(at)}
	// Otherwise it is a stranger's, which must still take its place.
	if length, n := binary.Uvarint(m.Data); n > 0 && length <= uint64(len(m.Data)-n) {
		decoded.Topic, decoded.Payload = string(m.Data[n:][:length]), m.Data[n:][length:]
	}
	return decoded, errors.Join(errSeq, errTime)
}

func stamp(t time.Time) uint64 { return uint64(t.UnixNano()) }
