package backbone

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout"
)

const (
	// linkTimeout is how long the server may take over anything.
	linkTimeout = 2 * time.Second

	// memberLag is about how long a cluster's other members take to follow its leader.
	memberLag = 5 * time.Millisecond

	// maxPipeline is how many of one call's publications may wait for the disk, ahead of everybody else's.
	maxPipeline = 256

	fetchMessages = 1024
	fetchBytes    = 1 << 20
)

// A link is one TCP connection to the server. It never reconnects, and any
// failure breaks it, so the server gets what was sent on it in order and with
// nothing missing from the middle.
type link struct {
	ctx    context.Context // ends when the link breaks
	cancel context.CancelFunc
	dialer nats.CustomDialer // the caller's, if it has given one
	secure bool              // TLS will say who answers
	clock  *clock            // the client's
	nc     *nats.Conn
	js     jetstream.JetStream
	stream jetstream.Stream
	log    uint64 // the stream's identity when the link was made
}

func dial(ctx context.Context, addr string, options []nats.Option, clock *clock) (*link, error) {
	l := &link{clock: clock, secure: strings.Contains(addr, "tls://") || strings.Contains(addr, "wss://")}
	l.ctx, l.cancel = context.WithCancel(ctx)
	return l, l.try(func() (err error) {
		l.nc, err = nats.Connect(addr, slices.Concat(options, []nats.Option{l.wrapDialer, nats.NoReconnect(),
			nats.ClosedHandler(func(*nats.Conn) { l.cancel() }),
			nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {})})...) // gaps are repaired
		if err != nil {
			return err
		}
		if l.js, err = jetstream.New(l.nc, jetstream.WithPublishAsyncMaxPending(1<<16)); err != nil {
			return err
		}
		sent := time.Now()
		if l.stream, err = l.js.Stream(l.ctx, streamName); err == nil {
			l.log = identity(l.stream.CachedInfo())
			clock.read(l.stream.CachedInfo(), sent)
		}
		return err
	})
}

func (l *link) wrapDialer(o *nats.Options) error {
	l.dialer, o.CustomDialer, l.secure = o.CustomDialer, l, l.secure || o.Secure
	return nil
}

// Dial ties the socket's life to the link's, which frees a writer that is
// stuck on a silent server.
func (l *link) Dial(network, addr string) (conn net.Conn, err error) {
	if l.dialer == nil {
		if conn, err = new(net.Dialer).DialContext(l.ctx, network, addr); err == nil && !l.secure {
			conn = &vetted{Conn: conn}
		}
	} else if err = l.ctx.Err(); err == nil {
		conn, err = l.dialer.Dial(network, addr)
	}
	if err == nil {
		context.AfterFunc(l.ctx, func() { conn.Close() })
	}
	return conn, err
}

// try breaks the link if op fails or is late.
func (l *link) try(op func() error) error {
	defer time.AfterFunc(linkTimeout, l.cancel).Stop()
	err := op()
	if err != nil {
		l.cancel()
	}
	return err
}

func (l *link) embedded() bool { return l.stream.CachedInfo().Config.Metadata[embeddedKey] != "" }

// head returns the number of the latest message.
func (l *link) head() (uint64, error) {
	if !l.embedded() { // any member of a cluster may answer the cheaper question below, even one that is behind
		info, err := l.info()
		if err != nil {
			return 0, err
		} else if info.State.Msgs > 0 && info.State.NumDeleted == 0 {
			return info.State.LastSeq, nil
		}
		m, _, err := l.askLeader(fmt.Sprintf(`{"last_by_subj":%q}`, publishSubject)) // LastSeq may have gone
		return m.Seq, err
	}
	m, err := l.stream.GetLastMsgForSubject(l.ctx, publishSubject)
	if errors.Is(err, jetstream.ErrMsgNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return m.Sequence, nil
}

// publish sequences one or more of pubs, from the first. Only the embedded server gets a pipeline.
// Another may lose a message from the middle of one, when it is busy or changes its leader, and take the next.
func (l *link) publish(ctx context.Context, pubs []Publication) (seqs []uint64, err error) {
	if pubs = pubs[:min(len(pubs), maxPipeline)]; !l.embedded() {
		pubs = pubs[:1]
	}
	late := time.AfterFunc(linkTimeout, l.cancel)
	defer late.Stop()
	acks := make([]jetstream.PubAckFuture, len(pubs))
	for i, p := range pubs {
		// NATS's own retries could overtake the rest of the pipeline.
		if acks[i], err = l.js.PublishMsgAsync(p.encode(), jetstream.WithRetryAttempts(0)); err != nil {
			return nil, err
		}
	}
	var head uint64
	for poll := time.Tick(pollInterval); len(seqs) < len(acks); {
		select {
		case ack := <-acks[len(seqs)].Ok():
			seqs = append(seqs, ack.Sequence)
			late.Reset(linkTimeout)
		case err := <-acks[len(seqs)].Err():
			return seqs, err
		case <-poll:
			// A queue for the disk is no reason to break the link, and so join the queue again.
			if !l.embedded() {
				continue
			} else if now, err := l.head(); err == nil && now > head {
				head = now
				late.Reset(linkTimeout)
			}
		case <-ctx.Done():
			return seqs, nil
		case <-l.ctx.Done():
			return seqs, nats.ErrConnectionClosed
		}
	}
	return seqs, nil
}

// fetch returns some of the oldest messages after the given one, which must
// not be the latest.
func (l *link) fetch(after uint64) (page []fanout.Message, err error) {
	inbox, err := l.nc.SubscribeSync(l.nc.NewInbox())
	if err != nil {
		return nil, err
	}
	defer inbox.Unsubscribe() //nolint:errcheck // fails only on a broken link
	request := fmt.Appendf(nil, `{"seq":%d,"batch":%d,"max_bytes":%d}`, after+1, fetchMessages, fetchBytes)
	ask := func() error { return l.nc.PublishRequest("$JS.API.DIRECT.GET."+streamName, inbox.Subject, request) }
	if err := ask(); err != nil {
		return nil, err
	}
	for {
		reply, err := inbox.NextMsgWithContext(l.ctx)
		if err != nil {
			return nil, err
		}
		if status := reply.Header.Get("Status"); len(page) > 0 && status == "204" { // end of batch
			return page, nil
		} else if status == "404" { // a member is behind. Breaking the link would end every hub's session
			if time.Sleep(memberLag); ask() == nil {
				continue
			}
		}
		m, err := decode(reply)
		if err != nil {
			return nil, err
		}
		page = append(page, m)
	}
}
