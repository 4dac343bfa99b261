package relayhttp

import (
	"bytes"
	"errors"
	"slices"
)

var errNotResumed = errors.New("relayhttp: a stream that had moved here got another response")

// A response is what a conn has seen of one. Middleware may have sent the head
// before a Resumable handler runs, so only the bytes can say what the client has.
type response struct {
	start   []byte // until the head is complete
	begun   bool   // the head is complete
	fit     bool   // and is one that a stream can be carried on behind
	uncoded bool   // its head has a field that was meant only for middleware
	body    wire
}

// filter returns what the client should get for a write. It is called with conn.mu held.
func (x *exchange) filter(p []byte) ([]byte, error) {
	r, resumed := &x.response, x.resumed != nil
	if resumed && !x.accepted.Load() {
		return nil, errNotResumed
	} else if !x.repeatable || x.conn.raw { // a hijacker may never end a head
		return p, nil
	}
	if r.uncoded && !r.begun && len(r.start) == 0 {
		p = withoutIdentity(p)
	}
	body := p
	if !r.begun {
		body = r.readHead(p)
	}
	if resumed && r.begun && !r.fit {
		return nil, errNotResumed
	}
	head := p[:len(p)-len(body)]
	body = r.body.pass(body)
	switch x.review(); {
	case resumed || len(head) == 0: // a resumed stream's client has had a head
		return body, nil
	case r.body.reframed:
		return slices.Concat(head, body), nil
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
		if r.fit {
			r.body.begin(string(version) != "HTTP/1.0")
		}
		return rest
	}
}

func (x *exchange) hasBegunResponse() bool {
	x.conn.mu.Lock()
	defer x.conn.mu.Unlock()
	return x.response.begun || len(x.response.start) > 0
}
