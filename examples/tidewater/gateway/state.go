package gateway

import (
	"crypto/rand"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/examples/tidewater/fanout"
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
	return state, nil
}

// restore takes up from the connection's state. A new connection has none.
func (c *client) restore() error {
	state, err := parseState(c.conn.State())
	if err != nil {
		return err
	}
	c.id, c.session, c.closing = state.Id, state.Session, state.Closing
	c.in.count, c.in.crc = state.Count, state.Crc
	positions := make([]fanout.Position, 0, len(state.Topics))
	for topic, after := range state.Topics {
		positions = append(positions, fanout.Position{Topic: topic, After: after})
	}
	c.topics.Join(positions)
	return nil
}

// handOff gives the connection up. Requests that have not been carried out go
// back into it, replies go with it, and of the messages that the client is
// still owed, only its positions do.
func (c *client) handOff() error {
	c.out.stop()
	state := &State{Version: stateVersion, Id: c.id, Session: c.session, Count: c.in.count, Crc: c.in.crc}
	state.Topics = map[string]uint64{}
	for _, p := range c.topics.Leave() {
		state.Topics[p.Topic] = p.After
	}
	if c.topics.Slow() {
		c.dismiss(errSlow)
		clear(state.Topics)
	}
	state.Closing = c.closing
	saved, err := proto.Marshal(state)
	if err != nil {
		return err
	}
	if err := c.out.writeReplies(); err != nil {
		return err
	}
	c.conn.Unread(c.in.pending())
	return c.conn.Handoff(saved)
}
