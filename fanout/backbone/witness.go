package backbone

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout"
)

// A log cannot always know that it is an older copy of itself, so its users tell it. Each router, hub, subscriber and
// publisher remembers the latest message that it knows of. The first to find that one gone changes the log's
// identity, which also ends the subscribers that never heard of the lost messages. A restart that lost nothing changes nothing.

// identityKey is in the stream's metadata.
const identityKey = "fanout.identity"

var errOtherLog = errors.New("the log has another identity")

func identity(info *jetstream.StreamInfo) uint64 {
	if id, err := strconv.ParseUint(info.Config.Metadata[identityKey], 10, 64); err == nil {
		return id
	}
	return stamp(info.Created) // an earlier release made it
}

// info fails if the log's identity has changed since the link was made.
func (l *link) info() (*jetstream.StreamInfo, error) {
	stream, err := l.js.Stream(l.ctx, streamName)
	if err != nil {
		return nil, err
	} else if identity(stream.CachedInfo()) != l.log {
		return nil, errOtherLog
	} else if silence(stream.CachedInfo()) >= lease {
		return nil, errOldLeader
	}
	return stream.CachedInfo(), nil
}

// Holds reports whether the log is the marked one, and has not lost the marked message. It makes a client a [fanout.Witness].
func (c *Client) Holds(ctx context.Context, m fanout.Mark) (held bool, err error) {
	err = c.call(ctx, func(l *link) (err error) {
		held, _, err = l.holds(m)
		return err
	})
	return held, err
}

func (l *link) holds(m fanout.Mark) (held bool, info *jetstream.StreamInfo, err error) {
	if m.Log != l.log || m.Stamp == 0 {
		info, err = l.info()
		return err == nil && m.Log == l.log, info, err
	}
	return l.find(m.Seq, func(stored storedMessage) bool { return stamp(stored.Time) == m.Stamp })
}

// find reports whether message seq is the expected one, and if not, gives the log a new identity. One that
// was discarded for its age passes: whoever needs what followed it will find that gone too. The latest is never discarded.
func (l *link) find(seq uint64, expected func(storedMessage) bool) (held bool, info *jetstream.StreamInfo, err error) {
	stored, found, err := l.askLeader(`{"seq":` + strconv.FormatUint(seq, 10) + `}`)
	if err != nil {
		return false, nil, err
	}
	describe := l.currentInfo // since a loss ends every subscriber
	if found {
		describe = l.info
	}
	if info, err = describe(); err != nil {
		return false, nil, err
	}
	if s := info.State; !found && info.Config.Replicas > 1 && s.NumDeleted == 0 && s.FirstSeq <= seq && seq <= s.LastSeq {
		return false, nil, errOldLeader // two have answered
	}
	if held = found && expected(stored) || !found && seq < info.State.FirstSeq && info.State.Msgs > 0; !held {
		l.disown(configOf(info))
	}
	return held, info, nil
}

// disown gives the log its next identity. All who find the same loss choose the same one.
func (l *link) disown(config jetstream.StreamConfig) {
	slog.Error("the log has lost messages, so every subscriber will be ended")
	config.Metadata[identityKey] = strconv.FormatUint(l.log+2, 10)
	ctx, cancel := context.WithTimeout(l.ctx, linkTimeout/2)
	defer cancel()
	_, err := l.js.UpdateStream(ctx, config)
	if err == nil { // so that the routers hear before the next message
		err = errors.Join(l.nc.Publish(storedSubject, nil), l.nc.FlushWithContext(ctx))
	}
	if err != nil {
		slog.Error("cannot tell the log's other users", "err", err)
	}
}

type storedMessage struct {
	Seq    uint64
	Time   time.Time
	Header []byte `json:"hdrs"`
}

// askLeader gets a message from a member that takes itself for the leader.
func (l *link) askLeader(request string) (m storedMessage, found bool, err error) {
	reply, err := l.nc.RequestWithContext(l.ctx, "$JS.API.STREAM.MSG.GET."+streamName, []byte(request))
	if err != nil {
		return m, false, err
	}
	var answer struct {
		Message storedMessage
		Error   *jetstream.APIError
	}
	if err := json.Unmarshal(reply.Data, &answer); err != nil {
		return m, false, err
	} else if answer.Error != nil && answer.Error.ErrorCode != jetstream.JSErrCodeMessageNotFound {
		return m, false, answer.Error
	}
	return answer.Message, answer.Error == nil, nil
}

// A receipt is a publisher's mark.
type receipt struct {
	log, seq uint64
	key      string
}

func (c *Client) confirm(r receipt) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.log != c.confirmed.log || r.seq > c.confirmed.seq {
		c.confirmed = r
	}
}

// standBy makes a new link for a publisher that may have nothing more to say, and may be the only one to know of a loss.
func (c *Client) standBy() {
	c.mu.Lock()
	published := c.confirmed != receipt{}
	c.mu.Unlock()
	if published {
		_, _ = c.connect(c.ctx) // it ends with the client
	}
}

// testify looks for the client's latest publication, before a new link carries another.
func (c *Client) testify(l *link) error {
	c.mu.Lock()
	r := c.confirmed
	c.mu.Unlock()
	if r.log != l.log {
		return nil
	}
	held, _, err := l.find(r.seq, func(stored storedMessage) bool {
		header, err := nats.DecodeHeadersMsg(stored.Header)
		return err == nil && header.Get(nats.MsgIdHdr) == r.key
	})
	if err != nil || held {
		return err
	}
	c.confirm(receipt{})
	_, err = l.info()
	return err
}
