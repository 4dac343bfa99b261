package relayhttp

import (
	"bytes"
	"errors"
	"slices"
)

// maxWithheld bounds what middleware may write again before a stream that has moved carries on.
const maxWithheld = 1 << 20

var errNotResumed = errors.New("relayhttp: a stream that had moved here got another response")

// A response is what a conn has seen of one. Middleware may have sent the head
// before a Resumable handler runs, so only the bytes can say what the client has.
type response struct {
	start    []byte // until the head is complete; of a resumed stream, until it is accepted too
	begun    bool   // the head is complete
	fit      bool   // and is one that a stream can be carried on behind
	uncoded  bool   // its head has a field that was meant only for middleware
	accepted bool   // a Resumable handler has taken up the resumed stream
}

// filter returns what of a write the client should get. It is called with conn.mu held.
// A resumed stream's client has had the head, and whatever middleware wrote behind it.
func (x *exchange) filter(p []byte) ([]byte, error) {
	r := &x.response
	switch {
	case x.resumed == nil:
		if r.uncoded && !r.begun && len(r.start) == 0 {
			p = withoutIdentity(p)
		}
		if x.repeatable && !r.begun && !x.conn.raw { // a hijacker may never end a head
			r.readHead(p)
		}
		return p, nil
	case !r.accepted:
		if r.start = append(r.start, p...); len(r.start) > maxWithheld {
			return nil, errNotResumed
		}
		return nil, nil
	case !r.begun:
		p = r.readHead(p)
	}
	if r.begun && !r.fit {
		return nil, errNotResumed
	}
	return p, nil
}

var identity = []byte("\r\nContent-Encoding: identity")

// withoutIdentity takes that field out of the start of a response. Far into a long head it stays, and means nothing.
func withoutIdentity(p []byte) []byte {
	head, _, _ := bytes.Cut(p, []byte("\r\n\r\n"))
	if at := bytes.Index(head, identity); at >= 0 && bytes.HasPrefix(p[at+len(identity):], []byte("\r\n")) {
		return slices.Concat(p[:at], p[at+len(identity):])
	}
	return p
}

// accept drops what has been written of a resumed stream's response, and reports whether it can go on.
func (x *exchange) accept() bool {
	x.conn.mu.Lock()
	defer x.conn.mu.Unlock()
	r := &x.response
	if !r.accepted {
		r.accepted = true
		r.readHead(nil)
	}
	return r.fit || !r.begun
}

// readHead adds p to the start of the response, and returns what follows the final head.
func (r *response) readHead(p []byte) (body []byte) {
	if len(r.start) > 0 {
		p = append(r.start, p...)
	}
	for {
		head, rest, complete := bytes.Cut(p, []byte("\r\n\r\n"))
		if !complete {
			r.start = bytes.Clone(p)
			return nil
		}
		version, status, _ := bytes.Cut(head, []byte(" "))
		if p = rest; bytes.HasPrefix(status, []byte("1")) && !bytes.HasPrefix(status, []byte("101")) {
			continue
		}
		head = withoutIdentity(slices.Concat(head, []byte("\r\n")))
		has := func(field string) bool { return bytes.Contains(head, []byte("\r\n"+field)) }
		r.start, r.begun = nil, true
		r.fit = bytes.HasPrefix(status, []byte("200")) && !has("Content-Encoding:") && !has("Content-Length:") &&
			(string(version) == "HTTP/1.0" || has("Transfer-Encoding: chunked"))
		return rest
	}
}

func (x *exchange) hasBegunResponse() bool {
	x.conn.mu.Lock()
	defer x.conn.mu.Unlock()
	return x.response.begun || len(x.response.start) > 0
}
