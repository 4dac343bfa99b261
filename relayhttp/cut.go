package relayhttp

// This file decides when an event stream is cut off here, to be carried on elsewhere.

// beginEvents is called when all that is written from now on is the stream. Its client has everything up to saved.lastID, if that is set.
func (x *exchange) beginEvents(saved savedStream, flushed bool) {
	x.conn.mu.Lock()
	defer x.conn.mu.Unlock()
	if w := &x.response.body; !w.events {
		x.first, w.events, w.reframed, w.lastID = saved, true, x.resumed != nil, saved.lastID
		if flushed { // or a greeting may be unsent
			x.review()
		}
	}
}

// announce is told what a handler is about to write, and reports whether it may.
func (x *exchange) announce(written *scanner, p []byte) bool {
	c, w := x.conn, &x.response.body
	select {
	case <-c.inner.Moving(): // or a busy handler could always be first to make it stay again
		x.moveStream()
	default:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if x.stopped.Load() {
		return false
	}
	written.scan(p, w.noteWritten)
	if written.release(false); !w.settled() {
		x.review()
	}
	return true
}

// endEvents keeps the connection here, and sends what there is of an unfinished event.
func (x *exchange) endEvents() {
	c, w := x.conn, &x.response.body
	c.sending.Lock()
	defer c.sending.Unlock()
	c.mu.Lock()
	var rest []byte
	if w.ended = w.events; w.ended {
		rest = w.pass(nil)
		x.review()
	}
	c.mu.Unlock()
	if len(rest) == 0 || x.stopped.Load() {
		return
	} else if _, err := c.inner.Write(rest); err != nil {
		_ = c.Close() // or net/http, which has not seen the error, might go on behind a hole
	}
}

// review has the connection stay unless its stream could move now, and reports whether it could. It is called with conn.mu held.
func (x *exchange) review() (free bool) {
	c, w := x.conn, &x.response.body
	switch {
	case x.over || c.raw || !w.events:
		return false
	case !w.canBeCut() || len(w.lastID) > max(len(x.first.lastID), c.room-len(x.head)):
		c.stay()
	case c.release != nil:
		c.free()
		x.stir()
	}
	return c.release == nil
}

// moveStream reports whether the connection has gone. If not, it is staying.
func (x *exchange) moveStream() (gone bool) {
	c := x.conn
	c.mu.Lock()
	staying := c.release != nil
	c.mu.Unlock()
	if staying {
		return false // without waiting for a write, which no move would complete
	}
	c.sending.Lock()
	defer c.sending.Unlock()
	c.mu.Lock()
	saved := savedStream{x.first.head, x.response.body.lastID}
	if gone = x.review(); gone {
		x.stopped.Store(true)
	}
	c.mu.Unlock()
	if gone {
		_ = c.inner.Handoff(saved.marshal()) // if it fails, the connection is closed or has gone already
	}
	return gone
}

// keepStream is called when a write has failed, so that the client may lack some of what the wire has passed.
func (c *conn) keepStream() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if x := c.current; x != nil {
		x.response.body.ended = true
		x.review()
	}
}
