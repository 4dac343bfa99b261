package relayhttp

import (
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
	ledger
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

func (w *wire) canBeCut() bool { return w.reframes() && w.settled() && !w.ended }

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
		w.scan(p[:min(int64(n), data)], w.noteSent)
		p = p[n:]
	}
	return p
}

// A ledger compares the events that a handler has written with those that have been sent. The next host
// repeats only those with IDs. So one that has none keeps the stream here until the next ID has been sent.
type ledger struct {
	lastID        string // that has been sent
	written, sent int    // how many IDs
	loose         bool   // an event has been written since the last ID
	awaited       int    // the count at the ID that followed such an event, or zero once that has been sent
	awaitedID     string // since middleware's greeting may add to the count
}

func (l *ledger) settled() bool { return l.lastID != "" && !l.loose && l.awaited == 0 }

func (l *ledger) noteWritten(e fields) {
	if !e.hasID {
		l.loose = l.loose || e.hasData
	} else if l.written++; l.loose {
		l.loose, l.awaited, l.awaitedID = false, l.written, e.id
	}
}

func (l *ledger) noteSent(e fields) {
	if !e.hasID {
		return
	}
	if l.lastID, l.sent = e.id, l.sent+1; l.sent >= l.awaited && e.id == l.awaitedID {
		l.awaited = 0
	}
}
