package relayhttp

import "bytes"

// A scanner finds the ends and the IDs of events.
type scanner struct {
	held           []byte
	whole, scanned int // how much of held is whole events, and whole lines
	next           fields
}

// fields are what matters here of an event.
type fields struct {
	id             string
	hasID, hasData bool
}

// scan calls found for each event that p completes.
func (s *scanner) scan(p []byte, found func(fields)) {
	for piece := range bytes.Lines(p) {
		if s.held = append(s.held, piece...); piece[len(piece)-1] == '\n' {
			s.endLine(bytes.TrimRight(s.held[s.scanned:], "\r\n"), found)
			s.scanned = len(s.held)
		}
	}
}

func (s *scanner) endLine(line []byte, found func(fields)) {
	switch field, value, _ := bytes.Cut(line, []byte(":")); {
	case len(line) == 0:
		found(s.next)
		s.whole, s.next = len(s.held), fields{}
	case len(field) == 0 && s.scanned == s.whole: // a comment between events
		s.whole = len(s.held)
	case string(field) == "id":
		s.next.id, s.next.hasID = string(bytes.TrimPrefix(value, []byte(" "))), true
	case string(field) == "data":
		s.next.hasData = true
	}
}

// release gives up the whole events that it holds, or all that it does.
func (s *scanner) release(all bool) []byte {
	if all {
		s.whole, s.scanned = len(s.held), len(s.held)
	}
	events := s.held[:s.whole]
	if s.held, s.scanned, s.whole = s.held[s.whole:], s.scanned-s.whole, 0; len(s.held) == 0 {
		s.held = nil
	}
	return events
}
