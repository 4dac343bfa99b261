package gateway

import (
	"crypto/rand"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout"
)

// open takes up from the connection's state. A new connection has none.
func (s *Server) open(conn relay.Conn) (relay.Handler, error) {
	state, err := parseState(conn.State())
	if err != nil {
		return nil, err
	}
	if len(conn.State()) == 0 {
		state.id = rand.Text()
	}
	c := &client{
		server: s, conn: conn, out: outbox{conn: conn}, in: input{count: state.count, crc: state.crc},
		id: state.id, session: state.session, closing: state.closing,
	}
	if c.session == "" {
		_ = c.awaitLogin() // it fails only if the next Read will
	}
	if state.publishingMs > 0 {
		now, tried := s.clock.Now(), time.Duration(state.publishingMs)*time.Millisecond
		if state.publishingSinceMs != 0 { // which also counts the time between two workers
			tried = max(tried, now.InLog().Sub(time.UnixMilli(state.publishingSinceMs)))
		}
		c.publishingSince = now.Add(-tried)
	}
	c.out.mu.Lock() // the hub may call at once
	defer c.out.mu.Unlock()
	c.topics = s.hub.NewSubscriber(state.positions, c.out.deliver)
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
	state := state{id: c.id, session: c.session, count: c.in.count, crc: c.in.crc}
	if !c.publishingSince.IsZero() {
		now := c.server.clock.Now()
		state.publishingMs = 1 + now.Sub(c.publishingSince).Milliseconds()
		state.publishingSinceMs = now.InLog().UnixMilli() - state.publishingMs
	}
	if state.positions = c.topics.Leave(); c.topics.Slow() {
		c.dismiss(c.whySlow())
		state.positions = nil
		err = c.out.stop()
	}
	if err != nil {
		return nil, err
	}
	state.closing = c.closing
	c.conn.Unread(c.in.pending())
	return state.encode(), nil
}
