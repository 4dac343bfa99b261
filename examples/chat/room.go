package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log"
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
	r.upgrader.CheckState = func(state []byte) error { return json.Unmarshal(state, new([]fanout.Position)) }
	r.hub, err = r.log.NewHub(ctx, func(m fanout.Message) []byte { return append(bytes.Clone(m.Payload), '\n') })
	return r, err
}

// A member is one connection. All its state is its place in the log.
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
	case <-request.Context().Done():
		return
	}
	m := r.newMember(nil)
	defer m.Leave()
	m.Add(topic)
	if c, err := r.upgrader.Upgrade(w, request); err == nil {
		defer c.Close()
		r.talk(c, m)
	}
}

func (r *room) movedIn(c *relayws.Conn) {
	var positions []fanout.Position
	_ = json.Unmarshal(c.State(), &positions) // CheckState has vetted it
	m := r.newMember(positions)
	defer m.Leave()
	r.talk(c, m)
}

func (r *room) talk(c *relayws.Conn, m member) {
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		m.write(ctx, c)
	}()
	err := r.read(c)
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
		_ = c.CloseWithStatus(relayws.StatusPolicyViolation, "messages were missed")
		return
	}
	_ = c.Handoff(state)
}

func (r *room) read(c *relayws.Conn) error {
	for {
		_, text, err := c.ReadMessage()
		if err != nil {
			return err
		}
		// A move begins only at a read, so no message is half published.
		if err := r.say(bytes.ToValidUTF8(bytes.ReplaceAll(text, []byte("\n"), []byte(" ")), []byte("?"))); err != nil {
			log.Print("a line may have been lost: ", err)
			_ = c.WriteMessage(relayws.Text, []byte("(the room may have missed a line of yours)\n")) // the next are still read
		}
	}
}

// say waits for the log, however long that takes.
func (r *room) say(text []byte) error {
	line, before := backbone.Publication{ID: rand.Text(), Topic: topic, Payload: text}, r.hub.Latest().After
	for {
		ctx, cancel := context.WithTimeout(context.Background(), r.patience)
		_, err := r.log.Publish(ctx, line)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		// The log may have taken it, and will not know a retry for ever.
		if has, err := r.log.Has(context.Background(), line.ID, before); has || err != nil {
			return err
		}
	}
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
