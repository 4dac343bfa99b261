package relayws

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// format's version must change with any change to appendTo that another build could misread.
var format = layer.Format{Name: "relayws", Version: 2}

var errMalformedState = errors.New("relayws: the state is malformed")

// saved is a Conn between hosts. Bytes that have not been parsed are not here:
// they go back to the inner connection.
type saved struct {
	facts     facts
	incoming  incoming
	lastPong  []byte
	closed    *CloseError
	closeSent bool
	failures  layer.Failures
}

func (c *Conn) save() *saved {
	return &saved{c.facts, c.incoming, c.LastPong(), c.control.closeReceived(), c.closeSent, layer.Failures{Read: c.readErr, Write: c.writeErr}}
}

func (c *Config) restore(inner relay.Conn, own, upper []byte) (relay.Conn, error) {
	s, err := c.unmarshal(own)
	if err != nil {
		return nil, err
	}
	// These two end up with the application, which may write to them.
	s.incoming.partial, s.incoming.ready = bytes.Clone(s.incoming.partial), bytes.Clone(s.incoming.ready)
	return &Conn{
		inner: inner, config: c, facts: s.facts, resumed: inner.Resumed(), upper: upper,
		incoming: s.incoming, closeSent: s.closeSent, violated: s.closeSent && s.failures.Read != nil,
		readErr: s.failures.Read, writeErr: s.failures.Write,
		control: control{lastPong: s.lastPong, closed: s.closed},
	}, nil
}

func (c *Config) checkState(own []byte) error {
	_, err := c.unmarshal(own)
	return err
}

func (s *saved) wrap(upper []byte) []byte {
	size := 32 + len(s.facts.requestURI) + len(s.facts.user) + len(s.incoming.partial) + len(s.incoming.ready) + len(upper)
	return format.End(s.appendTo(format.Begin(size)), upper)
}

func (s *saved) appendTo(e layer.Encoder) []byte {
	e.Bytes([]byte(s.facts.requestURI))
	e.Bytes([]byte(s.facts.subprotocol))
	e.Bytes([]byte(s.facts.user))
	e.Bool(s.facts.deflate)
	s.incoming.encode(&e)
	e.Bytes(s.lastPong)
	e.Bool(s.closeSent)
	if e.Bool(s.closed != nil); s.closed != nil {
		e.Bytes(closePayload(s.closed.Status, s.closed.Reason))
	}
	s.failures.Encode(&e)
	return e
}

func (c *Config) unmarshal(own []byte) (s saved, err error) {
	d := layer.NewDecoder(own)
	s = saved{
		facts:     facts{requestURI: string(d.Bytes()), subprotocol: string(d.Bytes()), user: string(d.Bytes()), deflate: d.Bool()},
		incoming:  decodeIncoming(d),
		lastPong:  d.Bytes(),
		closeSent: d.Bool(),
	}
	if d.Bool() {
		s.closed, err = parseClose(d.Bytes())
	}
	s.failures = layer.DecodeFailures(d)
	if err != nil || !d.Done() || !s.incoming.consistent() {
		return saved{}, errMalformedState
	}
	if size := s.incoming.frame.left + uint64(len(s.incoming.partial)); size > uint64(c.MaxMessageSize) {
		return saved{}, fmt.Errorf("relayws: a message of %d bytes is arriving, and the limit here is %d", size, c.MaxMessageSize)
	}
	return s, nil
}

func (in *incoming) encode(e *layer.Encoder) {
	e.Bool(in.frame.final)
	e.Uint(in.frame.left)
	e.Uint(uint64(in.frame.mask))
	e.Bytes(in.partial)
	e.Uint(uint64(in.partialType))
	e.Bool(in.deflated)
	e.Bytes(in.ready)
	e.Uint(uint64(in.readyType))
	e.Bool(in.hasReady)
}

func decodeIncoming(d *layer.Decoder) incoming {
	return incoming{
		frame:   frame{final: d.Bool(), left: d.Uint(math.MaxInt64), mask: uint32(d.Uint(math.MaxUint32))},
		partial: d.Bytes(), partialType: MessageType(d.Uint(uint64(Binary))), deflated: d.Bool(),
		ready: d.Bytes(), readyType: MessageType(d.Uint(uint64(Binary))), hasReady: d.Bool(),
	}
}

// consistent reports whether there is a message wherever there are bytes of one.
func (in *incoming) consistent() bool {
	arriving := in.frame.left > 0 || len(in.partial) > 0
	return (!arriving || in.partialType != 0) &&
		(len(in.ready) == 0 || in.hasReady) &&
		(!in.hasReady || in.readyType != 0)
}
