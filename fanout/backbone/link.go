package backbone

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/semaphore"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/door"
)

const (
	// linkTimeout is how long the server may be silent; see watch.go.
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
	door   door.Dialer
	race   *race // that it was dialled in
	watch  *watch
	secure bool // TLS will say who answers
	nc     *nats.Conn
	tenure tenure
	js     jetstream.JetStream
	stream jetstream.Stream
	log    uint64  // the stream's identity when the link was made
	clock  reading // and the log's time

	embedded bool      // it has proved the secret, so Start runs it: on one server, which syncs, and sheds nothing
	monitors *monitors // of any other

	sent, sentAtLook atomic.Int64 // bytes of publications
	full             atomic.Bool
	unstored         *semaphore.Weighted // bytes on their way to a NATS of your own, which no look at its size shows
}

func dial(ctx context.Context, addr string, options []nats.Option) (*link, error) {
	l, err := connectAny(ctx, addr, options)
	if err != nil {
		return nil, err
	}
	return l, l.try(func() (err error) {
		if err := checkConnected(l.nc); err != nil {
			return err
		}
		if l.js, err = jetstream.New(l.nc, jetstream.WithPublishAsyncMaxPending(1<<16)); err != nil {
			return err
		}
		if l.stream, err = l.js.Stream(l.ctx, streamName); err == nil {
			l.log = identity(l.stream.CachedInfo())
			l.clock = reading{said: l.stream.CachedInfo().TimeStamp, sent: time.Now()}
			l.monitors = newMonitors(l.ctx, l.nc, l.log)
			l.full.Store(full(l.stream.CachedInfo()))
		}
		return explain(l.nc, err)
	})
}

// Connect makes a connection for [CreateStream], which believes only what a [Client] would. It waits
// for a server that is not there yet, but not for one that refuses. The connection ends with ctx.
func Connect(ctx context.Context, addr string, options ...nats.Option) (*nats.Conn, error) {
	for ticks := time.Tick(redialDelay); ; {
		l, err := connectAny(ctx, addr, options)
		if err == nil {
			return l.nc, nil
		} else if refused(err) {
			return nil, err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil, err
		}
	}
}

func newLink(ctx context.Context, addr string, r *race) *link {
	l := &link{race: r, watch: &watch{waits: map[*wait]struct{}{}}, unstored: semaphore.NewWeighted(roomInterval), secure: strings.Contains(addr, "tls://") || strings.Contains(addr, "wss://")}
	l.door.Secret = givenSecret(nil)
	l.door.Strict = len(l.door.Secret) > 0 && !MayBeOwnNATS(addr)
	l.ctx, l.cancel = context.WithCancel(ctx)
	go func() {
		defer l.cancel()
		l.watch.run(l.ctx)
	}()
	return l
}

func (l *link) connect(addr string, options []nats.Option) (err error) {
	if strings.Contains(addr, "ws://") {
		return unfit("a WebSocket to it needs TLS: use wss://")
	}
	l.nc, err = nats.Connect(addr, slices.Concat(options, []nats.Option{l.wrapDialer, nats.NoReconnect(),
		nats.ClosedHandler(func(*nats.Conn) { l.cancel() }),
		nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {})})...) // gaps are repaired
	if errors.As(err, new(*url.Error)) { // which would quote the password
		return unfit("its address is not a URL. In a password, write / as %%2F, and likewise , # ? and %%")
	}
	l.watch.connected(l.nc)
	return err
}

// Redact leaves out all that may be a password in a list of servers.
func Redact(servers string) string {
	if at := strings.LastIndex(servers, "@"); at >= 0 {
		return "..." + servers[at:]
	}
	return servers
}

// MayBeOwnNATS is true of servers that are not written as the embedded log's are: as one HOST:PORT.
func MayBeOwnNATS(servers string) bool { return strings.ContainsAny(servers, ",@/") }

func (l *link) wrapDialer(o *nats.Options) error {
	if given, ok := o.CustomDialer.(*door.Dialer); ok {
		l.door, o.CustomDialer = *given, nil
	}
	l.dialer, o.CustomDialer, l.secure = o.CustomDialer, l, l.secure || o.Secure
	return nil
}

// Dial ties the socket's life to the link's, which frees a writer that is
// stuck on a silent server.
func (l *link) Dial(network, addr string) (net.Conn, error) {
	if err := l.ctx.Err(); err != nil {
		return nil, err
	}
	answered, err := l.race.take(addr)
	if err != nil {
		return nil, err
	}
	conn, err := l.open(network, addr)
	if err != nil {
		answered()
		return nil, err
	}
	return &watchedConn{conn, l.watch, sync.OnceFunc(answered)}, nil
}

func (l *link) open(network, addr string) (_ net.Conn, err error) {
	var raw net.Conn
	if l.dialer == nil {
		raw, err = new(net.Dialer).DialContext(l.ctx, network, addr)
	} else {
		raw, err = l.dialer.Dial(network, addr)
	}
	if err != nil {
		return nil, err
	}
	raw = quicken(raw)
	context.AfterFunc(l.ctx, func() { raw.Close() })
	if _, l.embedded = l.dialer.(inProcess); l.embedded || l.secure && !l.door.Strict {
		return raw, nil
	}
	conn, proved, err := l.door.Greet(raw)
	l.embedded = proved
	return conn, err
}

// await begins the wait for an answer of the log's.
func (l *link) await() *wait {
	if l.embedded {
		return l.watch.begin(embeddedBeats)
	}
	return l.watch.begin(linkBeats)
}

// try breaks the link if op fails or is late.
func (l *link) try(op func() error) error {
	defer l.await().end()
	err := op()
	if err != nil {
		l.cancel()
	}
	return err
}

// head returns the number of the latest message.
func (l *link) head() (uint64, error) {
	if !l.embedded { // any member of a cluster may answer the cheaper question below, even one that is behind
		info, err := l.currentInfo()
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

// maxPublication is the most that this log could ever store and deliver.
func (l *link) maxPublication() int {
	most := l.nc.MaxPayload()
	if room := ceilingOf(l.stream.CachedInfo().Config) / 8; room > 0 {
		most = min(most, room)
	}
	return min(MaxPublication, int(most)-envelope)
}

// publish sequences one or more of pubs, from the first. Only the embedded server gets a pipeline.
// Another may lose a message from the middle of one, when it is busy or changes its leader, and take the next.
func (l *link) publish(ctx context.Context, pubs []keyed) (stored []*jetstream.PubAck, err error) {
	if pubs = pubs[:min(len(pubs), maxPipeline)]; !l.embedded {
		pubs = pubs[:1]
	}
	if _, err := l.awaitSync(ctx, 0); err != nil {
		return nil, err
	}
	if size := min(int64(pubs[0].size()), roomInterval); !l.embedded {
		if l.unstored.Acquire(ctx, size) != nil {
			return nil, nil
		}
		defer l.unstored.Release(size)
	}
	if err := l.checkRoom(pubs); err != nil {
		return nil, err
	}
	late := l.await()
	defer late.end()
	acks := make([]jetstream.PubAckFuture, len(pubs))
	for i, p := range pubs {
		// NATS's own retries could overtake the rest of the pipeline.
		if acks[i], err = l.js.PublishMsgAsync(p.encode(), jetstream.WithRetryAttempts(0)); err != nil {
			return nil, err
		}
	}
	var head uint64
	for poll := time.Tick(pollInterval); len(stored) < len(acks); {
		select {
		case ack := <-acks[len(stored)].Ok():
			stored = append(stored, ack)
			late.renew()
		case err := <-acks[len(stored)].Err():
			return stored, err
		case <-poll:
			// A queue for the disk is no reason to break the link, and so join the queue again.
			if !l.embedded {
				continue
			} else if now, err := l.head(); err == nil && now > head {
				head = now
				late.renew()
			}
		case <-ctx.Done():
			return stored, nil
		case <-l.ctx.Done():
			return stored, nats.ErrConnectionClosed
		}
	}
	return stored, nil
}

// fetch returns some of the oldest messages after the given one, which must
// not be the latest.
func (l *link) fetch(after uint64) ([]fanout.Message, error) {
	raw, err := l.fetchRaw(after)
	page := make([]fanout.Message, len(raw))
	for i := 0; i < len(raw) && err == nil; i++ {
		page[i], err = decode(raw[i])
	}
	return page, err
}

func (l *link) fetchRaw(after uint64) ([]*nats.Msg, error) {
	for {
		page, err := l.fetchOnce(after)
		if len(page) > 0 || err != nil {
			return page, err
		}
		time.Sleep(memberLag) // a member is behind. Breaking the link would end every hub's session
	}
}

// fetchOnce returns nothing if the member that answers has nothing.
func (l *link) fetchOnce(after uint64) (page []*nats.Msg, err error) {
	request := fmt.Appendf(nil, `{"seq":%d,"batch":%d,"max_bytes":%d}`, after+1, fetchMessages, fetchBytes)
	members, err := l.newInquiry("$JS.API.DIRECT.GET."+streamName, request)
	if err != nil {
		return nil, err
	}
	defer members.close()
	reply, err := members.ask()
	for ; err == nil; reply, err = members.next() {
		switch status := reply.Header.Get("Status"); {
		case reply.Header.Get(nats.JSSequence) != "":
			page = append(page, reply)
		case status == "204" && len(page) > 0, status == "404": // the end of the batch
			return page, nil
		default:
			return nil, fmt.Errorf("NATS answers a fetch with status %q", status)
		}
	}
	return nil, err
}
