package relayhttp

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
)

const (
	// greetingEnd is a comment that no client gets.
	greetingEnd = ": relayhttp resumes here\n"
	// maxGreeting bounds the wait for it, in case middleware has taken it out.
	maxGreeting = 1 << 20
)

// A muted is what middleware writes to when a stream has moved here. Its client has
// had the head, and the greeting that came before the Resumable handler, so those are dropped.
type muted struct {
	http.ResponseWriter
	x       *exchange
	flushed atomic.Bool // a Flush has got this far
	marked  atomic.Bool // greetingEnd is on its way
	held    []byte      // what has come before it
}

// endGreeting is given the writer at the other end of the middleware. If a Flush does not come through, that may be holding some of the greeting.
func (m *muted) endGreeting(w http.ResponseWriter) {
	m.flushed.Store(false)
	if _ = http.NewResponseController(w).Flush(); !m.flushed.Load() {
		m.marked.Store(true)
		_, _ = io.WriteString(w, greetingEnd) // a failure shows at the handler's first write
	}
	m.x.accepted.Store(true)
}

func (m *muted) Unwrap() http.ResponseWriter { return m.ResponseWriter }

func (m *muted) WriteHeader(status int) {
	if m.x.accepted.Load() {
		m.ResponseWriter.WriteHeader(status)
	} else if status != http.StatusOK && !isHint(status) {
		m.x.refuse()
	}
}

func (m *muted) Write(p []byte) (int, error) {
	switch {
	case m.marked.Load():
		return len(p), m.skipGreeting(p)
	case !m.x.accepted.Load():
		return len(p), nil
	}
	return m.ResponseWriter.Write(p)
}

func (m *muted) skipGreeting(p []byte) (err error) {
	from := max(len(m.held)-len(greetingEnd), 0)
	m.held = append(m.held, p...)
	if _, events, found := bytes.Cut(m.held[from:], []byte(greetingEnd)); found {
		m.held = nil
		if m.marked.Store(false); len(events) > 0 {
			_, err = m.ResponseWriter.Write(events)
		}
	} else if len(m.held) > maxGreeting {
		m.x.refuse()
		return errNotResumed
	}
	return err
}

func (m *muted) FlushError() error {
	if m.flushed.Store(true); !m.x.accepted.Load() {
		return nil
	}
	return http.NewResponseController(m.ResponseWriter).Flush()
}

func isHint(status int) bool { return status/100 == 1 && status != http.StatusSwitchingProtocols }
