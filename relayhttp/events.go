package relayhttp

import (
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"
)

const lastEventID = "Last-Event-ID"

// Resumable marks a handler of Server-Sent Events as one that carries on after the
// event that the request's Last-Event-ID header names, as it would for a client that
// reconnects. Its streams then move in the middle.
//
// The request's context ends, and writes fail. On the next host the same request goes
// through the server's middleware again, with Last-Event-ID set: see [Resumed]. If the
// answer is then anything but the stream, the connection is closed, and the drain fails.
//
// A stream moves only once an ID has been sent, or the request named one. After an event with no ID, it waits
// for the next ID to be sent. So begin with an ID, and flush it: "id: 41\n\n" is no event to the client. It cannot move if it is compressed,
// so a GET that accepts text/event-stream, as a browser's does, reaches the middleware with "Accept-Encoding: identity".
// To any other, middleware sees the stream answered with "Content-Encoding: identity".
// Lines must end in "\n" or "\r\n".
//
// Only a GET is repeated on another host, so route no other method to it: that stream would stay.
// A GET that could not be repeated gets no stream, but 400 if it has a body, and 431 if its head
// does not fit in the saved state. A HEAD request ends with the response's head.
func Resumable(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		returned := false
		if s := exchangeOf(r.Context()).beginStream(w, r); s != nil {
			defer func() { s.end(!returned) }()
			w = s.x.newWriter(r.Context(), s)
		}
		h.ServeHTTP(w, r)
		returned = true
	})
}

// Resumed reports whether r is an event stream that has moved here. It has passed the same
// middleware before, on another host, so a costly check such as a login need not be repeated.
func Resumed(r *http.Request) bool {
	x := exchangeOf(r.Context())
	return x != nil && x.resumed != nil
}

// An eventStream is what a Resumable handler writes to. It judges whether the response is a stream that can move.
type eventStream struct {
	http.ResponseWriter
	x          *exchange
	portable   bool // another host could be given its request
	mayBeCoded bool // its client accepts compression
	instead    int  // if not zero, the status that ends the response if it would be a stream

	mu        sync.Mutex
	saved     savedStream
	written   scanner
	resumedAt time.Time
	started   bool // the status is written
	events    bool // and the response is an event stream that can be cut
	over      bool
}

// beginStream returns nil if there is no request to stream for, or it has a stream already.
func (x *exchange) beginStream(w http.ResponseWriter, r *http.Request) *eventStream {
	if x == nil {
		return nil
	}
	x.conn.mu.Lock()
	if x.streaming || x.over {
		x.conn.mu.Unlock()
		return nil
	}
	lastID := r.Header.Get(lastEventID)
	s := &eventStream{ResponseWriter: w, x: x, saved: savedStream{x.head, lastID}}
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
	x.streaming = true
	x.conn.mu.Unlock()
	if x.resumed != nil {
		s.resume()
	}
	return s
}

func (s *eventStream) resume() {
	if !s.x.accepted.Load() {
		s.x.muted.endGreeting(s.ResponseWriter)
	}
	s.x.beginEvents(s.saved, true)
	s.resumedAt = time.Now()
	time.AfterFunc(handlerLag, s.x.conn.takenUp)
}

// flow is called once the response is known to be a stream.
func (s *eventStream) flow(flushed bool) {
	if s.x.resumed != nil {
		s.x.conn.takenUp()
	} else {
		s.x.beginEvents(s.saved, flushed)
	}
}

func (s *eventStream) end(panicked bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.x.resumed != nil && (!s.events && (panicked || isPage(s.Header())) || panicked && time.Since(s.resumedAt) < handlerLag) {
		s.x.refuse()
	}
	s.over = true
	s.x.endEvents()
	s.x.conn.mu.Lock()
	defer s.x.conn.mu.Unlock()
	s.x.streaming = false
}

func (s *eventStream) Unwrap() http.ResponseWriter { return s.ResponseWriter }

func (s *eventStream) WriteHeader(status int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch resumed := s.x.resumed != nil; {
	case s.over, resumed && isHint(status): // its client is past such hints
	case resumed && status != http.StatusOK:
		s.x.refuse()
	case status < http.StatusOK:
		s.ResponseWriter.WriteHeader(status)
	default:
		s.start(status)
	}
}

func isEventStream(h http.Header) bool {
	return strings.HasPrefix(strings.ToLower(h.Get("Content-Type")), "text/event-stream")
}

func isPage(h http.Header) bool { return h.Get("Content-Type") != "" && !isEventStream(h) }

func (s *eventStream) start(status int) {
	if s.started {
		return
	}
	h := s.Header()
	stream := status == http.StatusOK && isEventStream(h)
	if s.started = true; s.x.resumed != nil && isPage(h) {
		s.x.refuse()
		return
	} else if stream && s.instead != 0 { // or its client could keep it here for ever
		status, s.over = s.instead, true
		s.x.cancel()
	}
	coding := h.Get("Transfer-Encoding")
	s.events = stream && s.portable && h.Get("Content-Length") == "" && (coding == "" || coding == "chunked")
	if !s.x.hasBegunResponse() {
		if s.events {
			s.forbidCoding()
		}
		s.ResponseWriter.WriteHeader(status)
	}
}

// open begins the response, and reports whether more may be written.
func (s *eventStream) open() bool {
	if !s.over && !s.x.stopped.Load() {
		s.start(http.StatusOK)
	}
	return !s.over && !s.x.stopped.Load()
}

func (s *eventStream) flush() error { return http.NewResponseController(s.ResponseWriter).Flush() }

func (s *eventStream) FlushError() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.open() {
		return net.ErrClosed
	}
	err := s.flush()
	if err == nil && s.events {
		s.flow(true)
	}
	return err
}

// eventStart tells a resumed stream from a page if its handler has named no type, as one may that knows the head has been sent.
var eventStart = regexp.MustCompile(`^[\r\n]*(id|data|event|retry)?(:|$)`)

func (s *eventStream) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.open() {
		return 0, net.ErrClosed
	}
	if s.x.resumed != nil && !s.events && len(p) > 0 {
		if s.events = eventStart.Match(p); !s.events {
			s.x.refuse()
			return 0, errNotResumed
		}
	}
	if s.events {
		if s.flow(false); !s.x.announce(&s.written, p) {
			return 0, net.ErrClosed
		}
	}
	return s.ResponseWriter.Write(p)
}
