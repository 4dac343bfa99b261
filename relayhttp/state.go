package relayhttp

import (
	"errors"
	"net/http"

	"github.com/tidewater/relay/internal/layer"
)

// format's version must change with any change that an older build would misread.
var format = layer.Format{Name: "relayhttp", Version: 1}

// unused follows the state of a connection that has yet to be answered.
const unused = "u"

// A savedStream is an event stream between hosts.
type savedStream struct {
	head   []byte // of its request
	lastID string
}

func (s savedStream) marshal() []byte {
	var e layer.Encoder
	e.Bytes(s.head)
	e.Bytes([]byte(s.lastID))
	return format.Wrap(e, nil)
}

// marshalIdle returns the state of a connection between requests.
func marshalIdle(used bool) []byte {
	if used {
		return format.Wrap(nil, nil)
	}
	return format.Wrap(nil, []byte(unused))
}

func parseState(state []byte) (s *savedStream, used bool, err error) {
	own, note, err := format.Unwrap(state)
	if err != nil || len(own) == 0 {
		return nil, err == nil && string(note) != unused, err
	}
	d := layer.NewDecoder(own)
	s = &savedStream{head: d.Bytes(), lastID: string(d.Bytes())}
	// Unless the head is one whole request, the client's own bytes would be part of the resumed one.
	var f framing
	if n, _ := f.take(s.head); !d.Done() || n < len(s.head) || f.part != atEnd || f.request.Method != http.MethodGet {
		return nil, false, errors.New("relayhttp: the state is malformed")
	}
	return s, true, nil
}
