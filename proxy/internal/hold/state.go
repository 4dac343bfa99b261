package hold

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
)

// format's version must change with any change to state that an older proxy could not ignore.
var format = layer.Format{Name: "relay-proxy", Version: 2}

// state is all that travels with a connection.
type state struct {
	Log       int64
	Positions []fanout.Position `json:",omitempty"`
	outboxState
	streamState
	Socket  socketState `json:",omitzero"`
	Ignores bool        `json:",omitempty"` // its last proxy had reason to think that the backend ignores Expect
	Plan    savedPlan   `json:",omitzero"`
}

func (s state) marshal() ([]byte, error) {
	text, err := json.Marshal(s)
	return format.Wrap(text, nil), err
}

func (p *Proxy) parseState(saved []byte) (s state, err error) {
	text, _, err := format.Unwrap(saved)
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err == nil && s.Log != p.log.Load() {
		err = errors.New("relay-proxy: the connection comes from a proxy with another log; give them all the same --nats")
	}
	return s, err
}

type outboxState struct {
	KeepAlive   *grip.KeepAlive `json:",omitempty"`
	KeepAliveAt moment          `json:",omitzero"`
	Closing     *grip.Message   `json:",omitempty"` // nothing more is written, and the connection is to end
}

type streamState struct {
	Chunked bool `json:",omitempty"`
	Probed  bool `json:",omitempty"` // since the client's FIN
	InSize  bool `json:",omitempty"` // and nothing has followed that zero
}

type socketState struct {
	Target []byte // the path and query
	Header []byte // of each request to the backend, with the connection's ID and metadata
	Host   string

	Controlled bool   // the backend sends control messages
	Prefix     string // of its other messages
	Detached   bool   `json:",omitempty"` // it wants no more events
	doubted    bool   // its last events drew no "100 Continue"; see expect.go

	Unsent   []byte        `json:",omitempty"` // events that the backend has certainly not seen
	GiveUpAt awake.Limit   `json:",omitzero"`  // on the client, if the backend cannot be reached
	Interval time.Duration `json:",omitempty"` // the longest that the backend wants between requests
	CallAt   moment        `json:",omitzero"`

	// See ending.go.
	Ended    bool        `json:",omitempty"` // there is no more input
	Farewell *grip.Event `json:",omitempty"` // for the backend, after Unsent
	Told     bool        `json:",omitempty"` // it has had that
	Reply    []byte      `json:",omitempty"` // its events in answer to the client's CLOSE
	HangUpAt moment      `json:",omitzero"`  // set when the output has been closed
	Late     int         `json:",omitempty"` // bytes of input since LastCall, less what the socket could hold then
	LastCall bool        `json:",omitempty"` // HangUpAt has passed
	Sealed   bool        `json:",omitempty"` // no more input is acknowledged
}

// A moment travels as the time left until it, since hosts' clocks differ. Zero is never.
type moment struct{ time.Time }

func after(d time.Duration) moment { return moment{time.Now().Add(d)} }

func (m moment) passed() bool { return !m.IsZero() && !time.Now().Before(m.Time) }

func (m moment) MarshalJSON() ([]byte, error) { return json.Marshal(time.Until(m.Time)) }

func (m *moment) UnmarshalJSON(text []byte) error {
	var left time.Duration
	err := json.Unmarshal(text, &left)
	*m = after(left)
	return err
}
