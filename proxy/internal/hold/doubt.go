package hold

import (
	"errors"
	"log/slog"
	"slices"
	"strconv"

	"github.com/tidewater/relay/proxy/internal/grip"
)

// Only a 200 whose end is marked is a receipt for a call's events, since a backend may reply to each as it handles it.
// After anything else they are in doubt. They are not sent again, and their client is closed.
// Its later events were never sent, so they still go, under a header that says how many before them are in doubt.

// inDoubt is among the socket's headers, so that it moves with them.
const inDoubt = "Grip-In-Doubt"

var errUnframed = errFailed.because(errors.New("its answer has neither Content-Length nor chunks, so it may have been cut short"))

// closeUnframed ends the events of an answer whose end is not marked. Those that came are obeyed, but others may be missing.
func closeUnframed(events []grip.Event, client string) []grip.Event {
	if slices.ContainsFunc(events, func(e grip.Event) bool { return e.Type == "CLOSE" || e.Type == "DISCONNECT" }) {
		return events
	}
	return append(events, grip.Event{Type: "CLOSE", Content: failureOf(errUnframed, client).Content})
}

// settle records what became of a call's events: nil for a receipt, or else why there is none.
func (s *socket) settle(sent []byte, noReceipt error) {
	if len(sent) == 0 || noReceipt == nil && s.closing() == nil { // nothing is in doubt for an open client
		return
	}
	h := s.header()
	earlier, _ := strconv.Atoi(h.Get(inDoubt))
	if h.Del(inDoubt); noReceipt != nil {
		events, _ := grip.ParseEvents(sent) // the proxy has written them
		h.Set(inDoubt, strconv.Itoa(earlier+len(events)))
		if failures.WithLabelValues(string(errUnheard)).Inc(); warnings.Allow() {
			slog.Warn("a client's messages may be lost", "client", s.ws.RemoteAddr(), "events", len(events), "error", noReceipt)
		}
	}
	s.setHeader(h)
}
