package relayhttp

import (
	"bytes"
	"net"
	"net/http"
	"strings"
	"sync"
)

const lastEventID = "Last-Event-ID"

// Resumable marks a handler of Server-Sent Events as one that carries on after the
// event that the request's Last-Event-ID header names, as it would for a client that
// reconnects. Its streams then move in the middle.
//
// The request's context ends, and writes fail. On the next host the same request goes
// through the server's middleware again, with Last-Event-ID set: see [Resumed]. If the
// answer is then anything but the stream, the connection is closed.
//
// A stream moves only when its last event had an ID, or it has had none and the request named
// one. So begin with an ID: "id: 41\n\n" is no event to the client. It cannot move if it is compressed,
// so a GET that accepts text/event-stream, as a browser's does, reaches the middleware with "Accept-Encoding: identity".
// To any other, middleware sees the stream answered with "Content-Encoding: identity".
// Lines must end in "\n" or "\r\n".
//
// Only a GET is repeated on another host, so route no other method to it: that stream would stay.
// A GET that could not be repeated gets no stream, but 400 if it has a body, and 431 if its head
// does not fit in the saved state. A HEAD request ends with the response's head.
func Resumable(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s := exchangeOf(r.Context()).beginStream(w, r); s != nil {
			defer s.end()
			w = s
		}
		h.ServeHTTP(w, r)
	})
}

// Resumed reports whether r is an event stream that has moved here. It has passed the same
// middleware before, on another host, so a costly check such as a login need not be repeated.
func Resumed(r *http.Request) bool {
	x := exchangeOf(r.Context())
	return x != nil && x.resumed != nil
}

// An eventStream passes on whole events only, so that it can be cut after any write.
type eventStream struct {
	http.ResponseWriter
	x          *exchange
	portable   bool // another host could be given its request
	mayBeCoded bool // its client accepts compression
	instead    int  // if not zero, the status that ends the response if it would be a stream

	mu      sync.Mutex
	saved   savedStream
	started bool   // the status is written
	events  bool   // and the response is an event stream that can be cut
	partial []byte // of the next event
	placed  bool   // lastID says exactly what the client has
	over    bool
}

// beginStream returns nil if there is no request to stream for, or it has a stream already.
func (x *exchange) beginStream(w http.ResponseWriter, r *http.Request) *eventStream {
	if x == nil {
		return nil
	}
	x.conn.mu.Lock()
	if x.stream != nil || x.over {
		x.conn.mu.Unlock()
		return nil
	}
	lastID := r.Header.Get(lastEventID)
	s := &eventStream{ResponseWriter: w, x: x, saved: savedStream{x.head, lastID}, placed: lastID != ""}
	s.portable = x.resumed != nil || x.repeatable && len(x.head)+len(lastID) <= x.conn.room
	s.mayBeCoded = x.resumed == nil && !isPlain(r.Header.Get("Accept-Encoding"))
	switch {
	case s.portable:
	case r.Method == http.MethodHead:
		s.instead = http.StatusOK
	case r.Method != http.MethodGet:
	case r.ContentLength != 0:
		s.instead = http.StatusBadRequest
	case x.repeatable:
		s.instead = http.StatusRequestHeaderFieldsTooLarge
	}
	x.stream = s
	x.conn.mu.Unlock()
	if x.resumed != nil {
		s.resume()
	}
	return s
}

// resume has the head written at once, so that net/http frames the body as it did before, however short it is.
func (s *eventStream) resume() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Header().Set("Content-Type", "text/event-stream")
	if s.start(http.StatusOK); s.x.accept() {
		s.review()
	} else {
		s.abort()
	}
}

func (s *eventStream) abort() {
	s.x.keep(true)
	s.over = true
	_ = s.x.conn.Close()
}

func (s *eventStream) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.x.keep(true)
	if !s.over && len(s.partial) > 0 {
		_, _ = s.ResponseWriter.Write(s.partial)
	}
	s.over = true
	s.x.conn.mu.Lock()
	defer s.x.conn.mu.Unlock()
	s.x.stream = nil
}

// review has the connection stay unless the stream could move now, and reports whether it could.
func (s *eventStream) review() bool {
	return s.x.keep(s.over || !s.events || !s.placed || !s.portable)
}

// Unwrap lets an http.ResponseController set deadlines.
func (s *eventStream) Unwrap() http.ResponseWriter { return s.ResponseWriter }

func (s *eventStream) WriteHeader(status int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch resumed := s.x.resumed != nil; {
	case resumed && status/100 == 1 && status != http.StatusSwitchingProtocols: // its client is past such hints
	case resumed && status != http.StatusOK && !s.over:
		s.abort()
	case status < http.StatusOK:
		s.ResponseWriter.WriteHeader(status)
	default:
		s.start(status)
	}
}

func (s *eventStream) start(status int) {
	if s.started {
		return
	}
	h := s.Header()
	stream := status == http.StatusOK && strings.HasPrefix(h.Get("Content-Type"), "text/event-stream")
	if stream && s.instead != 0 { // or its client could keep it here for ever
		status, s.over = s.instead, true
		s.x.cancel()
	}
	movable := stream && s.portable && h.Get("Content-Length")+h.Get("Transfer-Encoding") == ""
	if s.started = true; !s.x.hasBegunResponse() {
		if movable {
			s.forbidCoding()
		}
		s.ResponseWriter.WriteHeader(status)
	}
	if movable && h.Get("Content-Length")+h.Get("Transfer-Encoding") == "" {
		s.events = s.flush() == nil && isPlain(h.Get("Content-Encoding")) // a compressor may decide only now
	}
	s.review()
}

// open begins the response, and reports whether more may be written.
func (s *eventStream) open() bool {
	if s.over || s.x.deaf.Load() {
		return false
	}
	s.start(http.StatusOK)
	return !s.over
}

func (s *eventStream) flush() error { return http.NewResponseController(s.ResponseWriter).Flush() }

func (s *eventStream) Flush() { _ = s.FlushError() }

func (s *eventStream) FlushError() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.open() {
		return net.ErrClosed
	}
	defer s.review() // middleware may have held the head back until now
	return s.flush()
}

func (s *eventStream) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.open() {
		return 0, net.ErrClosed
	} else if !s.events {
		return s.ResponseWriter.Write(p)
	}
	s.partial = append(s.partial, p...)
	whole := s.scan()
	s.review()
	_, err := s.ResponseWriter.Write(s.partial[:whole])
	if s.partial = s.partial[whole:]; len(s.partial) == 0 {
		s.partial = nil
	}
	return len(p), err
}

// scan notes the IDs of the whole events in partial, and returns their length.
func (s *eventStream) scan() (whole int) {
	var id []byte
	var hasID, hasData bool
	at := 0
	for line := range bytes.Lines(s.partial) {
		at += len(line)
		text := bytes.TrimRight(line, "\r\n")
		switch field, value, _ := bytes.Cut(text, []byte(":")); {
		case line[len(line)-1] != '\n':
		case line[0] == ':' && at-len(line) == whole: // a comment between events
			whole = at
		case string(field) == "id":
			id, hasID = bytes.TrimPrefix(value, []byte(" ")), true
		case string(field) == "data":
			hasData = true
		case len(text) == 0:
			if hasID {
				s.saved.lastID = string(id)
			}
			s.placed = hasID && len(id) > 0 || s.placed && !hasID && !hasData
			whole, hasID, hasData = at, false, false
		}
	}
	return whole
}

// move reports whether the connection has gone. If not, it is staying.
func (s *eventStream) move() (gone bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.review() {
		return false
	}
	if s.over = true; s.flush() != nil {
		s.x.keep(true) // it is the failed write that ends it, and not the move
		return true
	}
	_ = s.x.conn.inner.Handoff(s.saved.marshal())
	return true
}
