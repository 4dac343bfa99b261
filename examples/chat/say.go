package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/relayws"
)

// A line has been read from a member, and is on its way to the log.
type line struct {
	ID     string
	Text   []byte
	Before uint64 // the log's last message, as it was read
	Tried  bool
}

// read publishes a member's lines, beginning with next if there is one. It returns any that is to travel.
func (r *room) read(c *relayws.Conn, next *line) (*line, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-c.Moving():
			cancel()
		case <-ctx.Done():
		}
	}()
	for next == nil || r.sayOrWarn(ctx, c, next) {
		_, text, err := c.ReadMessage()
		if err != nil {
			if !errors.Is(err, relay.ErrMoving) {
				c.Stay() // it ends here, and no move is to blame
			}
			return nil, err
		}
		text = bytes.ToValidUTF8(bytes.ReplaceAll(text, []byte("\n"), []byte(" ")), []byte("?"))
		next = &line{ID: rand.Text(), Text: text, Before: r.hub.Latest().After}
	}
	return next, relay.ErrMoving
}

// sayOrWarn reports whether it was done with l before ctx ended.
func (r *room) sayOrWarn(ctx context.Context, c *relayws.Conn, l *line) bool {
	err := r.say(ctx, l)
	if err != nil && ctx.Err() != nil {
		return false
	} else if err != nil {
		log.Print("a line may have been lost: ", err)
		_ = c.WriteMessage(relayws.Text, []byte("(the room may have missed a line of yours)\n")) // the next are still read
	}
	return true
}

// say waits for the log, however long that takes.
func (r *room) say(ctx context.Context, l *line) error {
	for {
		if l.Tried { // the log may have taken it, and will not know a retry for ever
			if has, err := r.log.Has(ctx, l.ID, l.Before); has || err != nil {
				return err
			}
		}
		l.Tried = true
		try, cancel := context.WithTimeout(ctx, r.patience)
		_, err := r.log.Publish(try, backbone.Publication{ID: l.ID, Topic: topic, Payload: l.Text})
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}
