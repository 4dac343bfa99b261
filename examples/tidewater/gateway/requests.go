package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout/backbone"
)

const (
	maxTopics = 1024
	// maxPipeline is how many of one connection's PUBs may be in flight.
	maxPipeline = 128

	loginPatience   = time.Minute
	loginRetryDelay = 100 * time.Millisecond
)

// handle carries out one request and queues its reply. If it returns an error,
// the request is safe to carry out again, anywhere.
func (c *client) handle(line []byte) error {
	req, err := parse(line)
	switch {
	case err != nil:
		c.out.reply("ERR %v\n", err)
	case req.verb == "LOGIN":
		return c.login(req.name)
	case c.session == "":
		c.out.reply("ERR login first\n")
	case req.verb == "PING":
		c.pong(req.name)
	case req.verb == "SUB":
		return c.subscribe(req.name)
	case req.verb == "UNSUB":
		return c.unsubscribe(req.name)
	case req.verb == "PUB":
		return c.publish(req)
	}
	return nil
}

// pong answers the commonest request, for which package fmt would cost as much as the rest.
func (c *client) pong(token string) {
	line := make([]byte, 0, 256)
	for _, word := range [...]string{"PONG", token, c.server.name, c.session} {
		line = append(append(line, word...), ' ')
	}
	line = append(strconv.AppendUint(line, c.in.count, 10), ' ')
	line = hex.AppendEncode(line, binary.BigEndian.AppendUint32(make([]byte, 0, 4), c.in.crc))
	c.out.replyLine(append(line, '\n'))
}

// requestID names the request just read. It is the same on every gateway,
// because the count travels.
func (c *client) requestID() string {
	return fmt.Sprintf("%s-%d", c.id, c.in.count)
}

func (c *client) login(user string) error {
	if c.session != "" {
		c.out.reply("ERR already logged in\n")
		return nil
	}
	if err := c.out.flush(); err != nil {
		return err
	}
	for giveUp := time.Now().Add(loginPatience); time.Now().Before(giveUp); {
		select {
		case c.server.logins <- struct{}{}:
		case <-c.conn.Moving():
			return relay.ErrMoving
		}
		c.session = c.callAuth(user)
		<-c.server.logins
		if c.session != "" {
			c.out.reply("WELCOME %s %s\n", user, c.session)
			return c.conn.SetReadDeadline(time.Time{})
		}
		if err := c.call(func(context.Context) { time.Sleep(loginRetryDelay) }); err != nil {
			return err
		}
	}
	c.out.reply("ERR auth unavailable\n")
	return nil
}

// callAuth keeps the connection here for the length of one call, so that a move
// never adds to the auth service's load. It returns "" if the call failed.
func (c *client) callAuth(user string) string {
	defer c.conn.Stay()()
	session, _ := c.server.auth.Login(context.Background(), user, c.requestID())
	return session
}

// subscribe starts from the backbone's latest message, not from this worker's,
// which may be older than one whose PUBBED the client has already seen.
func (c *client) subscribe(topic string) error {
	if c.topics.Len() >= maxTopics {
		c.out.reply("ERR too many topics\n")
		return nil
	}
	if err := c.sync(); err != nil {
		return err
	}
	c.out.replyAfter(func() { c.topics.Add(topic) }, "SUBBED %s\n", topic)
	return nil
}

func (c *client) unsubscribe(topic string) error {
	if err := c.endTopic(topic); err != nil {
		return err
	}
	c.topics.Remove(topic)
	c.out.reply("UNSUBBED %s\n", topic)
	return nil
}

// endTopic sends the topic's messages up to the backbone's latest, and no more.
// If the client is behind, it is called again when that has caught up.
func (c *client) endTopic(topic string) error {
	if err := c.sync(); err != nil {
		return err
	}
	last := c.topics.End(topic)
	c.out.watch()
	if err := c.out.flush(); err != nil || !c.topics.Owed(last) {
		return err
	}
	return relay.ErrWouldBlock
}

func (c *client) sync() error {
	if c.synced {
		return nil
	}
	err := c.await(c.server.hub.Sync())
	c.synced = err == nil
	return err
}

// publish sends req together with the PUBs that directly follow it. A move does
// not wait for them: the target publishes them again under the same IDs, and is
// told the same numbers.
func (c *client) publish(req request) error {
	pubs := []backbone.Publication{c.publication(req)}
	for len(pubs) < maxPipeline {
		next, err := parse(c.in.peek())
		if err != nil || next.verb != "PUB" {
			break
		}
		c.in.next()
		pubs = append(pubs, c.publication(next))
	}
	var seqs []uint64
	var failure error
	if c.publishingSince.IsZero() {
		c.publishingSince = time.Now()
	}
	giveUp := c.publishingSince.Add(backbone.PublishTimeout)
	err := c.call(func(ctx context.Context) {
		ctx, cancel := context.WithDeadline(ctx, giveUp)
		defer cancel()
		seqs, failure = c.server.backbone.Publish(ctx, pubs...)
	})
	if err != nil {
		return err
	}
	c.synced, c.publishingSince = false, time.Time{}
	for i, p := range pubs {
		if failure != nil {
			c.out.reply("ERR backbone unavailable\n")
		} else {
			c.out.reply("PUBBED %s %d\n", p.Topic, seqs[i])
		}
	}
	return nil
}

func (c *client) publication(req request) backbone.Publication {
	// An abandoned call may outlive the input buffer.
	return backbone.Publication{ID: c.requestID(), Topic: req.name, Payload: bytes.Clone(req.payload)}
}
