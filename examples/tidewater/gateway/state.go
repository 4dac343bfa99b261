package gateway

import (
	"crypto/rand"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout"
)

//go:generate protoc --go_out=. --go_opt=paths=source_relative state.proto

const stateVersion = 1

// checkState runs on the target before a move commits, so a connection that
// this build could not serve stays where it is.
func checkState(saved []byte) error {
	_, err := parseState(saved)
	return err
}

func parseState(saved []byte) (*State, error) {
	if len(saved) == 0 {
		return &State{Id: rand.Text()}, nil
	}
	state := new(State)
	if err := proto.Unmarshal(saved, state); err != nil {
		return nil, fmt.Errorf("tidewater state: %w", err)
	}
	if state.Version != stateVersion {
		return nil, fmt.Errorf("tidewater state: version %d, want %d", state.Version, stateVersion)
	}
	for _, mark := range state.Marks {
		if err := new(fanout.Mark).UnmarshalBinary(mark.Mark); err != nil {
			return nil, fmt.Errorf("tidewater state: %w", err)
		}
	}
	return state, nil
}

func (s *State) positions() []fanout.Position {
	marks := map[string][]byte{}
	for _, m := range s.Marks {
		marks[m.Topic] = m.Mark
	}
	positions := make([]fanout.Position, len(s.Topics))
	for i, place := range s.Topics {
		positions[i] = fanout.Position{Topic: place.Topic, After: place.After}
		_ = positions[i].Mark.UnmarshalBinary(marks[place.Topic]) // parseState has vetted it
	}
	return positions
}

// open takes up from the connection's state. A new connection has none.
func (s *Server) open(conn relay.Conn) (relay.Handler, error) {
	state, err := parseState(conn.State())
	if err != nil {
		return nil, err
	}
	c := &client{
		server: s, conn: conn, out: outbox{conn: conn}, in: input{count: state.Count, crc: state.Crc},
		id: state.Id, session: state.Session, closing: state.Closing,
	}
	if c.session == "" {
		_ = c.awaitLogin() // it fails only if the next Read will
	}
	if state.PublishingMs > 0 {
		now, tried := s.clock.Now(), time.Duration(state.PublishingMs)*time.Millisecond
		if state.PublishingSinceMs != 0 { // which also counts the time between two workers
			tried = max(tried, now.InLog().Sub(time.UnixMilli(state.PublishingSinceMs)))
		}
		c.publishingSince = now.Add(-tried)
	}
	c.out.mu.Lock() // the hub may call at once
	defer c.out.mu.Unlock()
	c.topics = s.hub.NewSubscriber(state.positions(), c.out.deliver)
	c.out.topics = c.topics
	return c, nil
}

// Save gives the connection up. Requests that have not been carried out go back
// into it, replies go with it, and of the messages that the client is still
// owed, only its positions do, unless the log will not have them.
func (c *client) Save() ([]byte, error) {
	if c.topics.Expiring() && c.conn.Backlog() <= fanout.MaxBacklog { // or each move would add to it
		c.out.spill()
	}
	err := c.out.stop()
	state := &State{Version: stateVersion, Id: c.id, Session: c.session, Count: c.in.count, Crc: c.in.crc}
	if !c.publishingSince.IsZero() {
		now := c.server.clock.Now()
		state.PublishingMs = 1 + now.Sub(c.publishingSince).Milliseconds()
		state.PublishingSinceMs = now.InLog().UnixMilli() - state.PublishingMs
	}
	for _, p := range c.topics.Leave() {
		mark, _ := p.Mark.AppendBinary(make([]byte, 0, 32))
		state.Topics = append(state.Topics, &Place{Topic: p.Topic, After: p.After})
		state.Marks = append(state.Marks, &Mark{Topic: p.Topic, Mark: mark})
	}
	if c.topics.Slow() {
		c.dismiss(c.whySlow())
		state.Topics, state.Marks = nil, nil
		err = c.out.stop()
	}
	if err != nil {
		return nil, err
	}
	state.Closing = c.closing
	c.conn.Unread(c.in.pending())
	return proto.Marshal(state)
}
