package relayhttp

import (
	"bytes"
	"fmt"
	"math"
)

// A wire follows a response's body as net/http sends it. Both that and middleware hold bytes back, and Flush may do nothing,
// so only here is it known what the client has. Of an event stream it passes on whole events, in chunks of its own.
// So a stream can be cut after any write, and the next host's handler repeats whatever had yet to get here.
type wire struct {
	input    framing // has no part of a body until the head has proved fit
	events   bool    // a Resumable handler has begun a stream
	reframed bool    // and the chunk that was then under way is over
	ended    bool    // nothing more is held back, and it cannot move
	scanner
}

func (w *wire) begin(chunked bool) {
	if w.input = (framing{part: inBody, left: math.MaxInt64}); chunked {
		w.input = framing{part: inChunkSize}
	}
}

func (w *wire) inBody() bool {
	return w.input.part == inBody || w.input.part == inChunkSize || w.input.part == inChunk
}

// reframes is true from the first end of a chunk in a stream.
func (w *wire) reframes() bool {
	w.reframed = w.reframed || w.events && (w.input.part == inBody || w.input.part == inChunkSize && len(w.input.line) == 0)
	return w.reframed
}

func (w *wire) canBeCut() bool { return w.reframes() && w.placed && !w.ended }

// pass returns what the client gets for the body's next bytes.
func (w *wire) pass(p []byte) []byte {
	asIs := 0
	for asIs < len(p) && w.inBody() && !w.reframes() {
		n, _ := w.input.take(p[asIs:])
		asIs += n
	}
	if !w.inBody() || !w.reframes() {
		return p
	}
	out, trailer := p[:asIs:asIs], w.unframe(p[asIs:])
	w.ended = w.ended || !w.inBody()
	switch events := w.release(w.ended); {
	case w.input.part == inBody:
		return events
	case len(events) > 0:
		out = fmt.Appendf(out, "%x\r\n%s\r\n", len(events), events)
	}
	if !w.inBody() {
		out = append(append(out, "0\r\n"...), trailer...)
	}
	return out
}

// unframe scans the data in p, and returns what follows the last chunk.
func (w *wire) unframe(p []byte) []byte {
	for len(p) > 0 && w.inBody() {
		data := max(w.input.left-int64(len("\r\n")), 0) // none is left between chunks
		n, _ := w.input.take(p)
		w.scan(p[:min(int64(n), data)])
		p = p[n:]
	}
	return p
}

// A scanner finds the ends and the IDs of events.
type scanner struct {
	lastID string // of the whole events
	placed bool   // lastID says exactly which those are

	held           []byte
	whole, scanned int    // how much of held is whole events, and whole lines
	id             string // of the next event
	hasID, hasData bool
}

func (s *scanner) scan(p []byte) {
	for piece := range bytes.Lines(p) {
		if s.held = append(s.held, piece...); piece[len(piece)-1] == '\n' {
			s.endLine(bytes.TrimRight(s.held[s.scanned:], "\r\n"))
			s.scanned = len(s.held)
		}
	}
}

func (s *scanner) endLine(line []byte) {
	switch field, value, _ := bytes.Cut(line, []byte(":")); {
	case len(line) == 0:
		if s.hasID {
			s.lastID = s.id
		}
		s.placed = s.hasID && s.id != "" || s.placed && !s.hasID && !s.hasData
		s.whole, s.hasID, s.hasData = len(s.held), false, false
	case len(field) == 0 && s.scanned == s.whole: // a comment between events
		s.whole = len(s.held)
	case string(field) == "id":
		s.id, s.hasID = string(bytes.TrimPrefix(value, []byte(" "))), true
	case string(field) == "data":
		s.hasData = true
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
