package hold

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/relayws"
)

// An order is one of the backend's events: a message for the client, or else a control.
type order struct {
	event   grip.Event
	message grip.Message
	control grip.Control
}

func (o order) subscribes() bool   { return o.control.Type == "subscribe" }
func (o order) unsubscribes() bool { return o.control.Type == "unsubscribe" }

// ends reports whether the client must first be given what has been published.
func (o order) ends() bool { return o.unsubscribes() || o.message.Kind == grip.Close }

// A plan is an answer's orders, and their places in the log; see place.go.
type plan struct {
	orders []order
	places
}

type places struct {
	From    fanout.Position `json:",omitzero"`  // where subscriptions begin
	Through uint64          `json:",omitempty"` // an order that ends something follows this one
	Joins   uint64          `json:",omitempty"` // it precedes this one instead, if a channel begins after it; see untangle and hastenSnapshot
	Uncut   uint64          `json:",omitempty"` // if Joins cuts an old channel short, what it would be to cut none
	Left    []string        `json:",omitempty"` // channels that the answer has ended there, and may begin again
}

// A savedPlan travels with a client that is too far behind to have reached one of the orders.
type savedPlan struct {
	Events []byte
	places
}

func (p *plan) save() (saved savedPlan) {
	for _, o := range p.orders {
		saved = savedPlan{o.event.Append(saved.Events), p.places}
	}
	return saved
}

func (s *socketState) restore(saved savedPlan) (plan, error) {
	events, err := grip.ParseEvents(saved.Events)
	if err != nil {
		return plan{}, err
	}
	orders, err := s.interpretAll(events)
	return plan{orders, saved.places}, err
}

// place finds the places that the orders need. before is from before their request, and topics are those that the client has.
func (p *plan) place(proxy *Proxy, before sighting, topics []string) (err error) {
	has := func(f func(order) bool) bool { return slices.ContainsFunc(p.orders, f) }
	if has(order.ends) && (len(topics) > 0 || has(order.subscribes)) {
		p.Through, err = proxy.placeNow(has(order.unsubscribes))
	}
	if err == nil && has(order.subscribes) {
		if p.From, err = proxy.placeOf(before); err == nil {
			if len(topics) > 0 {
				p.From.After = max(p.From.After, before.given) // as begin will have it
			}
			p.untangle(proxy, topics)
			p.hastenSnapshot(proxy, topics)
		}
	}
	return err
}

// prepare checks all of an answer, so that a bad one has no effect on the client but to end it.
func (s *socketState) prepare(h http.Header, events []grip.Event) (plan, error) {
	for name := range h {
		if meta, ok := strings.CutPrefix(name, "Set-Meta-"); ok {
			if err := s.setMeta(meta, h.Get(name)); err != nil {
				return plan{}, err
			}
		}
	}
	if seconds, err := strconv.ParseUint(h.Get("Keep-Alive-Interval"), 10, 31); err == nil {
		s.Interval = time.Duration(seconds) * time.Second
	}
	s.postponeCall()
	orders, err := s.interpretAll(events)
	return plan{orders: orders}, err
}

func (s *socketState) interpretAll(events []grip.Event) (orders []order, err error) {
	for _, e := range events {
		o, err := s.interpret(e)
		if err != nil {
			return nil, errMalformed.because(err)
		}
		o.event = e
		orders = append(orders, o)
	}
	return orders, nil
}

func (s *socketState) postponeCall() {
	if s.CallAt = (moment{}); s.Interval > 0 {
		s.CallAt = after(s.Interval)
	}
}

// interpret returns the zero order for an event that is to be ignored.
func (s *socketState) interpret(e grip.Event) (o order, err error) {
	switch e.Type {
	case "TEXT", "BINARY":
		if text, ok := bytes.CutPrefix(e.Content, []byte("c:")); ok && s.Controlled {
			o.control, err = grip.ParseControl(text)
		} else if content, ok := bytes.CutPrefix(e.Content, []byte(s.Prefix)); !ok {
			break
		} else if e.Type == "BINARY" {
			o.message = grip.Message{Kind: grip.Binary, Content: content}
		} else if o.message = (grip.Message{Kind: grip.Text, Content: content}); !utf8.Valid(content) {
			err = errors.New("a TEXT event is not UTF-8")
		}
	case "PING":
		o.message = grip.Message{Kind: grip.Ping, Content: e.Content}
	case "CLOSE":
		o.message = grip.Message{Kind: grip.Close, Content: e.Content}
	case "DISCONNECT":
		s.Detached, o.message = true, grip.Closing(uint16(relayws.StatusGoingAway), "")
	}
	return o, err
}

// obey carries out the plan, and then delivers what is published. It reports whether an order is waiting for its place.
func (s *socket) obey() (behind bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.obeyLocked()
}

func (s *socket) obeyLocked() (behind bool) {
	for ; len(s.orders) > 0; s.orders = s.orders[1:] {
		s.stopCutting()
		s.gate = gate{through: s.endsAt(), awaited: true}
		if s.orders[0].unsubscribes() && s.topics.Len() > 0 && s.topics.Owed(s.gate.through) {
			s.subscribeAhead()
		}
		if s.orders[0].ends() && s.owes(s.gate.through) {
			return true
		}
		s.carryOut(s.orders[0])
	}
	s.plan, s.gate = plan{}, openGate
	s.flush()
	return false
}

// subscribeAhead begins the answer's channels, except those before which the old ones are cut. What the
// client is about to be given would otherwise overtake their first messages.
func (s *socket) subscribeAhead() {
	for _, o := range s.orders {
		if o.message.Kind != 0 && s.Uncut > 0 || o.message.Kind == grip.Close || s.topics.Len() >= maxChannels {
			return
		} else if o.subscribes() {
			s.carryOut(o) // in its turn, it will change nothing
		}
	}
}

func (s *socket) carryOut(o order) {
	var err error
	switch c := o.control; c.Type {
	case "subscribe":
		from := s.From
		if slices.Contains(s.Left, c.Channel) {
			from.After = max(from.After, s.gate.through)
		}
		err = s.subscribe(c.Channel, from)
	case "unsubscribe":
		if topic := grip.Topic(s.format, c.Channel); slices.Contains(s.topics.Topics(), topic) {
			s.topics.Drop(topic)
			s.Left = append(s.Left, c.Channel)
		}
	case "set-meta":
		err = s.setMeta(c.Name, c.Value)
	case "keep-alive":
		s.setKeepAlive(c.KeepAlive)
	case "detach":
		s.Detached = true
	}
	if err != nil {
		s.send(s.failure(err))
	} else if o.message.Kind != 0 {
		s.send(o.message)
	}
}
