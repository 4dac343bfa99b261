// Package http1 follows the requests and responses of one HTTP/1.1 client, one exchange at a time. It does no I/O, and holds no bytes:
// its caller keeps whatever a call does not take. So a connection can move between any two calls.
//
// Package net/http parses each head. Nothing is passed on as it came but the fields that say nothing of framing, and a body's data.
// The rest is written afresh from what was parsed, so a backend cannot see a message end anywhere else than the edge did.
//
//	exchange.go  where one request and its response have got to
//	request.go   a request's head; path.go has its path
//	response.go  a response's head, and the edge's own responses
//	head.go      what both heads share
//	body.go      lengths and chunks
//	hidden.go    requests that hide in a body
package http1

import (
	"net/http"
	"net/netip"

	"github.com/tidewater/relay/internal/layer"
)

// A Stage is how far a response has got.
type Stage byte

// An Exchange goes through these in order, to one of the last two.
const (
	Idle      Stage = iota // there is no request
	Asked                  // the final response has yet to begin
	Answering              // its body is being passed on
	Answered               // it is whole
	Upgraded               // what follows is not HTTP
)

// An Exchange is one request and its response. Its zero value is Idle.
type Exchange struct {
	Stage             Stage
	EndsClient        bool // the client's connection can carry no further request
	EndsBackend       bool // nor the backend's
	Accepted          bool // the response is a success, so the rest of the request is wanted even after that is whole
	request, response body
	isHEAD, isOld     bool   // isOld is for HTTP/1.0
	upgrade           string // the protocols that were offered to the backend
}

// An Origin is what a backend is told of a client.
type Origin struct {
	Addr   netip.Addr
	Secure bool
}

// Begin starts the exchange, and appends the head that the backend gets.
func (x *Exchange) Begin(out []byte, r *Request, from Origin) []byte {
	*x = Exchange{
		Stage: Asked, EndsClient: r.parsed.Close, EndsBackend: r.parsed.Close || r.risk != harmless,
		request: r.body(), isHEAD: r.parsed.Method == http.MethodHead, isOld: r.parsed.ProtoMinor == 0, upgrade: r.upgrade(),
	}
	return r.append(out, x, from)
}

// Sending reports whether some of the request's body is still to come.
func (x *Exchange) Sending() bool { return x.request.part != done }

// PassRequest appends what the backend gets of the body at the start of in, and says how much of in that took. The result may be part of in.
func (x *Exchange) PassRequest(out, in []byte) (_ []byte, took int, err error) {
	if out, took, err = x.request.pass(out, in, true); err != nil {
		err = Refusal{http.StatusBadRequest, "the body's chunks are malformed"}
	}
	return out, took, err
}

// PassResponse is the same for the response. If it fails, what it returns is still good to send, and the stage is what that leaves the client at.
func (x *Exchange) PassResponse(out, in []byte) (_ []byte, took int, err error) {
	for x.Stage == Asked {
		size, err := headSize(in[took:])
		if size == 0 || err != nil {
			return out, took, err
		}
		if out, err = x.passResponseHead(out, in[took:took+size]); err != nil {
			return out, took, err
		}
		took += size
	}
	if x.Stage == Upgraded {
		return append(out, in[took:]...), len(in), nil
	}
	out, more, err := x.response.pass(out, in[took:], false)
	if x.response.part == done {
		x.Stage = Answered
	}
	return out, took + more, err
}

// Encode appends the exchange to a state.
func (x *Exchange) Encode(e *layer.Encoder) {
	e.Uint(uint64(x.Stage))
	for _, flag := range []bool{x.EndsClient, x.EndsBackend, x.Accepted, x.isHEAD, x.isOld} {
		e.Bool(flag)
	}
	for _, b := range []body{x.request, x.response} {
		e.Uint(uint64(b.part))
		e.Uint(b.left)
	}
	e.Bytes([]byte(x.upgrade))
}

// Decode undoes Encode.
func Decode(d *layer.Decoder) (x Exchange) {
	x.Stage = Stage(d.Uint(uint64(Upgraded)))
	x.EndsClient, x.EndsBackend, x.Accepted, x.isHEAD, x.isOld = d.Bool(), d.Bool(), d.Bool(), d.Bool(), d.Bool()
	for _, b := range []*body{&x.request, &x.response} {
		*b = body{part(d.Uint(uint64(trailer))), d.Uint(1 << 63)}
	}
	x.upgrade = string(d.Bytes())
	return x
}
