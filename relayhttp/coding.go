package relayhttp

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
)

// acceptEncoding matches that field in a head, with the lines that continue it.
var acceptEncoding = regexp.MustCompile(`(?im)^Accept-Encoding:.*\n([ \t].*\n)*`)

// keepStreamsPlain keeps middleware from compressing an event stream, which then could not move.
func keepStreamsPlain(r *http.Request) {
	if r.Method == http.MethodGet && r.Header.Get("Accept-Encoding") != "" && strings.Contains(r.Header.Get("Accept"), "text/event-stream") {
		r.Header.Set("Accept-Encoding", "identity")
	}
}

func isPlain(coding string) bool { return coding == "" || coding == "identity" }

func acceptingNoCoding(head []byte) []byte {
	first := lineLength(head)
	return slices.Concat(head[:first], []byte("Accept-Encoding: identity\r\n"), acceptEncoding.ReplaceAll(head[first:], nil))
}

// forbidCoding is for a client that did not say that it wants events. Middleware that waits for
// the response's head leaves one alone that names a coding. The client does not get that field.
func (s *eventStream) forbidCoding() {
	if h := s.Header(); s.mayBeCoded && h.Get("Content-Encoding") == "" {
		h.Set("Content-Encoding", "identity")
		s.saved.head = acceptingNoCoding(s.saved.head)
		s.x.conn.mu.Lock()
		defer s.x.conn.mu.Unlock()
		s.x.response.uncoded = true
	}
}
