// Package grip reads and writes the formats of GRIP and WebSocket-over-HTTP. It does no I/O.
package grip

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
)

// EventsType is the content type of a body of events.
const EventsType = "application/websocket-events"

var crlf = []byte("\r\n")

// An Event is something that has happened to a WebSocket, or is to.
type Event struct {
	Type    string
	Content []byte // nil if it has none, which differs from empty
}

var eventKinds = map[string]Kind{"TEXT": Text, "BINARY": Binary, "PING": Ping, "PONG": Pong, "CLOSE": Close}

// Kind is that of the frame that e stands for, or zero.
func (e Event) Kind() Kind { return eventKinds[e.Type] }

// AcceptsAll reports whether an answer with these headers has taken all the events that were sent.
func AcceptsAll(h http.Header, sent []byte) bool {
	accepted := h.Get("Content-Bytes-Accepted")
	if accepted == "" {
		return true
	}
	events, _ := ParseEvents(sent)
	size := 0
	for _, e := range events {
		size += len(e.Content)
	}
	return accepted == strconv.Itoa(size)
}

// Append adds e to a body of events.
func (e Event) Append(body []byte) []byte {
	if e.Content == nil {
		return fmt.Appendf(body, "%s\r\n", e.Type)
	}
	return fmt.Appendf(body, "%s %x\r\n%s\r\n", e.Type, len(e.Content), e.Content)
}

// ParseEvents returns all the events of a body, or none.
func ParseEvents(body []byte) (events []Event, err error) {
	for len(body) > 0 {
		var e Event
		if e, body, err = cutEvent(body); err != nil {
			return nil, err
		}
		events = append(events, e)
	}
	return events, nil
}

// CutEvents takes the whole events from the start of a body that goes on. The rest begins with one that is unfinished, or malformed.
func CutEvents(body []byte) (events []Event, rest []byte) {
	for {
		e, rest, err := cutEvent(body)
		if err != nil {
			return events, body
		}
		events, body = append(events, e), rest
	}
}

// FirstEvents returns the start of a body: whole events, until they come to size.
func FirstEvents(body []byte, size int) []byte {
	if len(body) <= size {
		return body
	}
	rest := body
	for len(body)-len(rest) < size {
		_, rest, _ = cutEvent(rest) // a failure leaves no rest
	}
	return body[:len(body)-len(rest)]
}

func cutEvent(body []byte) (e Event, rest []byte, err error) {
	line, rest, whole := bytes.Cut(body, crlf)
	name, digits, sized := bytes.Cut(line, []byte(" "))
	if !whole || len(name) == 0 || len(bytes.Trim(name, "ABCDEFGHIJKLMNOPQRSTUVWXYZ")) > 0 {
		return e, nil, fmt.Errorf("%.40q does not begin an event", line)
	}
	if e.Type = string(name); sized {
		size, err := strconv.ParseUint(string(digits), 16, 31)
		if err != nil || int(size) > len(rest) || !bytes.HasPrefix(rest[size:], crlf) {
			return e, nil, fmt.Errorf("the content of the event %.40q is not of that length", line)
		}
		e.Content, rest = rest[:size:size], rest[int(size)+len(crlf):]
	}
	return e, rest, nil
}
