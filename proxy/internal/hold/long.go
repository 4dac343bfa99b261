package hold

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
)

// One request may have thousands of a client's messages, so its answer has no limit. Past maxResponse it is
// read a part at a time, as fast as the client takes it. The connection cannot move meanwhile.
// What is published waits for the whole of it, since any part may have a snapshot, or end a channel.

const (
	partSize = 256 << 10
	// maxEvent fits in a connection's backlog, with TLS's overhead.
	maxEvent = 7 << 20
)

// A sequel is what is left of a long answer.
type sequel struct {
	conn     net.Conn
	body     io.Reader // nil once it has ended
	unparsed []byte
	framed   bool          // see answer
	whole    bool          // it has been read to its end, and that was marked
	sent     []byte        // the client's events, in its request
	patience time.Duration // for each read
	endTurn  func()
	ending   arrival

	before   sighting
	deferred []order // changes of channels, which wait for the last part
	release  func()
	output   output
}

func (q *sequel) Read(p []byte) (int, error) {
	defer awake.AfterFunc(q.patience, func() { _ = q.conn.SetDeadline(time.Unix(1, 0)) }).Stop()
	return q.body.Read(p)
}

func (q *sequel) goesOn() bool { return q != nil && q.body != nil }

// next returns the events of the next part.
func (q *sequel) next(client string) (events []grip.Event, err error) {
	for part := bytes.NewBuffer(slices.Clip(q.unparsed)); len(events) == 0; events, q.unparsed = grip.CutEvents(part.Bytes()) {
		if part.Len() > maxEvent+len("BINARY 700000\r\n\r\n") {
			return nil, errMalformed.because(errors.New("an event is malformed, or over 7 MiB"))
		} else if _, err := io.CopyN(part, q, partSize); errors.Is(err, io.EOF) {
			q.body, q.whole = nil, q.framed
			return lastEvents(part.Bytes(), q.framed, client)
		} else if err != nil {
			return nil, classify(err)
		}
	}
	return events, nil
}

// arrange takes one part's orders, and returns those that are due.
func (q *sequel) arrange(p *Proxy, orders []order) (due []order, err error) {
	if slices.ContainsFunc(orders, order.ends) {
		q.ending.hear(p)
	}
	if !q.goesOn() || slices.ContainsFunc(orders, order.closes) {
		q.body = nil
		return subscribeLast(append(q.deferred, orders...)), nil
	}
	for _, o := range orders {
		if o.subscribes() || o.unsubscribes() {
			o.event.Content = bytes.Clone(o.event.Content) // or it would keep the whole part
			q.deferred = append(q.deferred, o)
		} else {
			due = append(due, o)
		}
	}
	if len(q.deferred) > maxChannels*maxChannels {
		return nil, errMalformed.because(errors.New("it changes channels without end"))
	}
	return due, nil
}

func (q *sequel) close() {
	if q != nil {
		_ = q.conn.Close()
		q.endTurn()
	}
}

// follow has the socket read q, if there is one, once it has obeyed what came first.
func (s *socket) follow(q *sequel, before sighting) {
	if s.sequel = q; q != nil {
		q.before, q.release = before, s.ws.Stay()
	}
}

func (s *socket) dropSequel() {
	if q := s.sequel; q != nil {
		s.sequel = nil
		q.close()
		if q.release(); q.whole {
			s.settle(q.sent, nil)
		} else {
			s.settle(q.sent, errors.New("its answer was not read to a marked end"))
		}
	}
}

// readOn takes a step through a long answer. It reports whether that must wait for the client.
func (s *socket) readOn(behind bool) (waits bool) {
	switch q := s.sequel; {
	case s.closing() != nil || !behind && !q.goesOn():
		s.dropSequel()
	case !behind:
		stop := s.keepListening()
		s.beginWait()
		events, err := q.next(s.ws.RemoteAddr().String())
		s.endWait()
		stop()
		q.output = output{}
		s.planAnswer(nil, events, q.before, err)
	case s.ws.Backlog() > 0 && q.output.hasStalled(s.ws):
		s.fail(errStalled)
	default:
		return true
	}
	return false
}
