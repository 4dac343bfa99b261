package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/relayws"
)

const topic = "room"

// A room is this process's share of the chat. It keeps no list of members to
// broadcast to: one who was between two hosts would be on nobody's list.
type room struct {
	log      *backbone.Client
	hub      *fanout.Hub
	upgrader relayws.Upgrader
	patience time.Duration // with one call of Publish
}

func newRoom(ctx context.Context, logAddr string) (r *room, err error) {
	r = &room{log: backbone.NewClient(ctx, logAddr, backbone.Secret(logSecret)), patience: time.Minute}
	r.upgrader.MaxMessageSize = 512
	r.upgrader.MovedIn = r.movedIn
	r.upgrader.CheckState = func(state []byte) error {
		_, _, err := parseState(state)
		return err
	}
	r.hub, err = r.log.NewHub(ctx, func(m fanout.Message) []byte { return append(bytes.Clone(m.Payload), '\n') })
	return r, err
}

// parseState reads a member's place in the log. A line follows if the move came while the log had yet to confirm it.
func parseState(state []byte) (positions []fanout.Position, unsaid *line, err error) {
	place, rest, speaking := bytes.Cut(state, []byte("\n"))
	if err = json.Unmarshal(place, &positions); err == nil && speaking {
		err = json.Unmarshal(rest, &unsaid)
	}
	return positions, unsaid, err
}

// A member is one connection.
type member struct {
	*fanout.Subscriber
	news chan struct{}
}

func (r *room) newMember(positions []fanout.Position) member {
	news := make(chan struct{}, 1)
	return member{r.hub.NewSubscriber(positions, func() {
		select {
		case news <- struct{}{}:
		default:
		}
	}), news}
}

// enter subscribes first, so a client gets all that is said after its WebSocket has opened.
func (r *room) enter(w http.ResponseWriter, request *http.Request) {
	select {
	case <-r.hub.Sync():
	case <-time.After(5 * time.Second): // a request cannot move. Without the log, it may only get some earlier lines too
	case <-request.Context().Done():
		return
	}
	m := r.newMember(nil)
	defer m.Leave()
	m.Add(topic)
	if c, err := r.upgrader.Upgrade(w, request); err == nil {
		defer c.Close()
		r.talk(c, m, nil)
	}
}

func (r *room) movedIn(c *relayws.Conn) {
	positions, unsaid, _ := parseState(c.State()) // CheckState has vetted it
	m := r.newMember(positions)
	defer m.Leave()
	r.talk(c, m, unsaid)
}

func (r *room) talk(c *relayws.Conn, m member, unsaid *line) {
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		m.write(ctx, c)
	}()
	unsaid, err := r.read(c, unsaid)
	if stop(); !errors.Is(err, relay.ErrMoving) && !m.Slow() {
		return
	}
	if m.Slow() {
		_ = c.SetWriteDeadline(time.Now().Add(time.Minute)) // for a client that does not read
	}
	<-stopped // so that the positions are those of what has been written
	// Nobody else could send messages that are expiring.
	if m.Expiring() {
		_ = c.WriteMessage(relayws.Text, m.Take(nil, fanout.MaxBacklog))
	}
	state, _ := json.Marshal(m.Leave())
	if m.Slow() {
		defer c.Stay()() // it is closed on purpose
		if unsaid != nil {
			r.sayOrWarn(context.Background(), c, unsaid)
		}
		_ = c.CloseWithStatus(relayws.StatusPolicyViolation, "messages were missed")
		return
	}
	if unsaid != nil {
		rest, _ := json.Marshal(unsaid)
		state = append(append(state, '\n'), rest...)
	}
	_ = c.Handoff(state)
}

// write sends what has been said, as many lines to a message as are waiting.
func (m member) write(ctx context.Context, c *relayws.Conn) {
	for ctx.Err() == nil {
		lines := m.Take(nil, 32<<10)
		switch {
		case m.Slow():
			_ = c.SetReadDeadline(time.Now()) // which ends talk
			return
		case len(lines) > 0:
			_ = c.WriteMessage(relayws.Text, lines) // a member who has gone is still read to the end
		default:
			select {
			case <-m.news:
			case <-ctx.Done():
			}
		}
	}
}
