package wire

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/internal/delay"
	"github.com/tidewater/relay/internal/scratch"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/version"
)

// A stream is a lasting TLS connection that carries one agent's messages to another. It goes to the
// agent's usual port, and asks for one of StreamProtocols. Numbers are big-endian.
//
//	a frame:    tag (4)  size of the message (4)  its next maxPiece bytes, or all that is left
//	an answer:  messages so far (4)  length (2)  why the last of them was refused, if it was
//
// The pieces of large messages take turns, and small messages pass them all. So a snapshot
// delays no message that ends a freeze, and a huge one does not hold up the next.

// StreamProtocols returns the stream's names in TLS's ALPN, the newest first. Each has the version of its messages.
func StreamProtocols() (names []string) {
	for v := version.Wire.Newest; v >= version.WireWithStreams; v-- {
		names = append(names, fmt.Sprint("relay-handoff/", v))
	}
	return names
}

// streamVersion returns the version that both ends of conn have agreed on, or zero if it is no stream.
func streamVersion(conn tls.ConnectionState) uint32 {
	if i := slices.Index(StreamProtocols(), conn.NegotiatedProtocol); i >= 0 {
		return version.Wire.Newest - uint32(i)
	}
	return 0
}

const (
	frameHeader, answerHeader = 8, 6
	maxPiece, maxSmall        = 32 << 10, 4 << 10

	// LookInterval fits several times in the wait for a vote. On a link with room, a Prepare is over sooner.
	LookInterval = 20 * time.Millisecond
	// maxSilence is how long a peer may owe an answer. It is counted in looks, so that a pause of this process uses up only one.
	maxSilence = 2 * time.Second
	// redialPause spares both hosts a handshake for each message, where none succeeds.
	dialTimeout, redialPause = 3 * time.Second, 50 * time.Millisecond
)

var (
	errSilent = fmt.Errorf("it has not answered for %v", maxSilence)
	errBroken = errors.New("the stream broke")
)

// A Sender is told what becomes of its messages. It is called concurrently, and never from within Send.
type Sender interface {
	// Finished is called once for each message. One that has failed may have arrived all the same, and any may arrive twice.
	Finished(handoff.Message, error)
	// WatchLink returns a function to call at each look. That reports whether the peer is waiting for a slow link.
	WatchLink(netip.Addr) (isSlow func() bool)
	// Sending says that a slow link is still carrying a Prepare.
	Sending(handoff.ID)
}

// Streams keeps one stream to each agent that it has sent to. Whoever sends must bound what is unfinished.
type Streams struct {
	id     *pki.Identity
	dial   Dialer
	sender Sender

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu   sync.Mutex
	open map[netip.Addr]*stream
}

// NewStreams dials nobody yet.
func NewStreams(id *pki.Identity, dial Dialer, sender Sender) *Streams {
	ctx, cancel := context.WithCancel(context.Background())
	return &Streams{id: id, dial: dial, sender: sender, ctx: ctx, cancel: cancel, open: map[netip.Addr]*stream{}}
}

// Close ends every stream, and fails the messages that are unfinished. Nothing may be sent after it.
func (all *Streams) Close() {
	all.mu.Lock()
	all.cancel()
	all.mu.Unlock()
	all.running.Wait()
}

// Open saves the first message to an agent the wait for a handshake.
func (all *Streams) Open(to netip.Addr) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.ctx.Err() == nil {
		all.streamLocked(to)
	}
}

// Send never waits. Small messages to one agent keep their order for as long as a stream lasts.
func (all *Streams) Send(m handoff.Message) {
	all.mu.Lock()
	defer all.mu.Unlock()
	s := all.streamLocked(m.To.Addr)
	s.waiting = append(s.waiting, &parcel{Message: m})
	signal(s.toWrite)
	if !s.watched {
		s.watched = true
		signal(s.toWatch)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

type stream struct {
	*Streams
	to               netip.Addr
	toWrite, toWatch chan struct{}

	// Under the lock of Streams. Each unfinished message is in one list.
	waiting  []*parcel // to be encoded
	inPieces []*parcel // in the order of their turns
	written  []*parcel // in the order of their last frames, which is how answers count them
	answered uint32
	watched  bool
	silence  time.Duration
}

type parcel struct {
	handoff.Message
	tag, size uint32
	all, rest []byte // its encoding, until that has been written
	repeated  bool
}

func (all *Streams) streamLocked(to netip.Addr) *stream {
	s := all.open[to]
	if s == nil {
		s = &stream{Streams: all, to: to, toWrite: make(chan struct{}, 1), toWatch: make(chan struct{}, 1)}
		all.open[to] = s
		all.running.Go(s.run)
	}
	return s
}

// run ends the stream at its first trouble, so the next message dials afresh. TCP would take far longer to notice that a cut has healed.
func (s *stream) run() {
	ctx, fail := context.WithCancelCause(s.ctx)
	defer fail(nil)
	var parts sync.WaitGroup
	parts.Go(func() { fail(s.watch(ctx)) })
	conn, err := s.connect(ctx)
	if err == nil {
		context.AfterFunc(ctx, func() { conn.NetConn().Close() }) // TLS's own farewell could wait
		parts.Go(func() { fail(s.readAnswers(conn)) })
		s.write(ctx, conn)
	} else {
		fail(err)
	}
	parts.Wait()
	if s.failAll(context.Cause(ctx)); conn == nil {
		time.Sleep(redialPause)
	}
	s.retire()
}

// failAll gives each message a second stream if its first broke. That may have been dead since its peer last booted.
func (s *stream) failAll(why error) {
	var lost []*parcel
	s.mu.Lock()
	unfinished := s.unfinishedLocked()
	s.waiting, s.inPieces, s.written = nil, nil, nil
	for _, p := range unfinished {
		if errors.Is(why, errBroken) && !p.repeated {
			p.repeated, s.waiting = true, append(s.waiting, p)
		} else {
			lost = append(lost, p)
		}
	}
	s.mu.Unlock()
	for _, p := range lost {
		s.sender.Finished(p.Message, why)
	}
}

// retire passes what is waiting to a new stream.
func (s *stream) retire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.open, s.to); len(s.waiting) > 0 {
		next := s.streamLocked(s.to)
		next.waiting, next.watched = s.waiting, true
		signal(next.toWatch)
	}
}

func (s *stream) unfinishedLocked() []*parcel { return slices.Concat(s.written, s.inPieces, s.waiting) }

func (s *stream) connect(ctx context.Context) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := s.dial(ctx, netip.AddrPortFrom(s.to, Port).String())
	if err != nil {
		return nil, err
	}
	raw, config := s.id.ClientOf(fleet.GatewayRole, raw)
	config.ServerName, config.NextProtos = s.to.String(), StreamProtocols()
	config.DynamicRecordSizingDisabled = true // small records would each cost a system call
	conn := tls.Client(raw, config)
	if err = conn.HandshakeContext(ctx); err == nil && streamVersion(conn.ConnectionState()) == 0 {
		err = errors.New("it takes no streams")
	}
	if err != nil {
		raw.Close()
		return nil, fmt.Errorf("the TLS handshake failed: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.silence = 0
	return conn, nil
}

// write leaves a failure for readAnswers to report, since the peer may have said why.
func (s *stream) write(ctx context.Context, conn *tls.Conn) {
	var frames []byte
	agreed := streamVersion(conn.ConnectionState())
	for tag := uint32(0); ; {
		delay.Maybe()
		s.mu.Lock()
		fresh := s.waiting
		s.mu.Unlock()
		for _, p := range fresh {
			prepare, _ := p.Body.(handoff.Prepare)
			p.all = appendMessage(scratch.Get(256+prepare.Size()+80*len(prepare.Conns)), p.Message, agreed)
			p.rest, p.tag, p.size, tag = p.all, tag, uint32(len(p.all)), tag+1
		}
		if frames = s.nextFrames(frames[:0], len(fresh)); len(frames) > 0 {
			if _, err := conn.Write(frames); err != nil {
				return
			}
			continue
		}
		select {
		case <-s.toWrite:
		case <-ctx.Done():
			return
		}
	}
}

// nextFrames appends the small messages among the first few that are waiting, and one piece of a large one.
func (s *stream) nextFrames(frames []byte, encoded int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.waiting[:encoded] {
		if p.size <= maxSmall {
			frames = s.appendFrameLocked(frames, p)
		} else {
			s.inPieces = append(s.inPieces, p)
		}
	}
	if s.waiting = slices.Delete(s.waiting, 0, encoded); len(s.inPieces) > 0 {
		p := s.inPieces[0]
		s.inPieces = slices.Delete(s.inPieces, 0, 1)
		frames = s.appendFrameLocked(frames, p)
	}
	return frames
}

func (s *stream) appendFrameLocked(frames []byte, p *parcel) []byte {
	piece := p.rest[:min(len(p.rest), maxPiece)]
	frames = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(frames, p.tag), p.size), piece...)
	if p.rest = p.rest[len(piece):]; len(p.rest) > 0 {
		s.inPieces = append(s.inPieces, p)
	} else {
		scratch.Put(p.all)
		p.all, p.rest, s.written = nil, nil, append(s.written, p)
	}
	return frames
}

func (s *stream) readAnswers(conn io.Reader) error {
	for header := make([]byte, answerHeader); ; {
		_, err := io.ReadFull(conn, header)
		text := make([]byte, binary.BigEndian.Uint16(header[4:]))
		if err == nil {
			_, err = io.ReadFull(conn, text)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errBroken, err)
		}
		var refusal error
		if len(text) > 0 {
			refusal = errors.New(string(text))
		}
		arrived, possible := s.noteAnswer(binary.BigEndian.Uint32(header))
		if !possible || refusal != nil && len(arrived) == 0 { // the stream itself is refused
			return cmp.Or(refusal, errors.New("it answered for more than was sent"))
		}
		for i, p := range arrived {
			if i < len(arrived)-1 {
				s.sender.Finished(p.Message, nil)
			} else {
				s.sender.Finished(p.Message, refusal)
			}
		}
	}
}

func (s *stream) noteAnswer(soFar uint32) (arrived []*parcel, possible bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := int(soFar - s.answered)
	if n > len(s.written) {
		return nil, false
	}
	arrived = slices.Clone(s.written[:n])
	s.written, s.answered, s.silence = slices.Delete(s.written, 0, n), soFar, 0
	return arrived, true
}

// watch fails if the peer falls silent. It sleeps while nothing is unfinished.
func (s *stream) watch(ctx context.Context) error {
	var looks <-chan time.Time
	var isSlow func() bool
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.toWatch:
			looks, isSlow = time.Tick(LookInterval), s.sender.WatchLink(s.to)
			continue
		case <-looks:
		}
		slow := isSlow()
		unfinished, silence := s.look(slow)
		if len(unfinished) == 0 {
			looks = nil
		} else if silence >= maxSilence {
			return errSilent
		}
		for _, p := range unfinished {
			if slow && isPrepare(p) {
				s.sender.Sending(p.ID)
			}
		}
	}
}

func (s *stream) look(slow bool) (unfinished []*parcel, silence time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	unfinished = s.unfinishedLocked()
	s.watched = len(unfinished) > 0
	if s.silence += LookInterval; !s.watched || slow && slices.ContainsFunc(unfinished, isPrepare) {
		s.silence = 0
	}
	return unfinished, s.silence
}

func isPrepare(p *parcel) bool {
	_, is := p.Body.(handoff.Prepare)
	return is
}
