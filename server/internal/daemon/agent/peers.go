package agent

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

const (
	// An aborted handoff's snapshots stay in memory for as long as their call lasts.
	maxSendingBytes = 256 << 20
	// messageWeight is what any message counts for, so at most 4,096 are under way.
	messageWeight = maxSendingBytes / 4096
	sendTimeout   = 2 * time.Second // and a second for each megabyte
)

// A sender carries the protocol's messages. One that may be big has a call of its
// own, so that it delays no other. The protocol repeats whatever it cannot afford to lose.
type sender struct {
	peers    *wire.Pool
	outgoing *outgoing
	mail     mailbox
	counters *counters
	room     *semaphore.Weighted // for the messages under way
	calls    sharedCalls
}

func newSender(peers *wire.Pool, o *outgoing, mail mailbox, c *counters) *sender {
	return &sender{peers: peers, outgoing: o, mail: mail, counters: c, room: semaphore.NewWeighted(maxSendingBytes)}
}

func (l *loop) send(m handoff.Message) {
	l.noteSent(m)
	s := l.sender
	if !s.room.TryAcquire(weight(m)) {
		s.counters.add(dropSendQueueFull, 1)
		l.queued = append(l.queued, handoff.Unreachable{ID: m.ID, Error: "too many messages are under way"})
		return
	}
	if !isSmall(m.Body) {
		l.background.Go(func() { packFINs(m, l.ops.windows); s.deliverAlone(m) })
	} else if c, isNew := s.calls.add(m); isNew {
		l.background.Go(func() { s.deliverShared(c) })
	}
}

// isSmall includes what a flood has sent for each of thousands of buckets every second.
func isSmall(body handoff.Body) bool {
	switch b := body.(type) {
	case handoff.Offer, handoff.Admit, handoff.Vote, handoff.Decision, handoff.Ack, handoff.Recall:
		return true
	case handoff.List:
		return len(b.Superseded) == 0
	case handoff.Held:
		return len(b.Flows) == 0
	}
	return false
}

func weight(m handoff.Message) int64 {
	prepare, _ := m.Body.(handoff.Prepare)
	return messageWeight + int64(prepare.Size())
}

func (s *sender) deliverAlone(m handoff.Message) {
	env := wire.EncodeMessage(m)
	ctx, cancel := s.limit(s.mail.ctx, m, sendTimeout+time.Duration(proto.Size(env))*time.Microsecond)
	err := s.peers.Deliver(ctx, m.To.Addr, func(yield func(*wire.Envelope) bool) { yield(env) })
	cancel()
	s.finish(m, err)
}

func (s *sender) deliverShared(c *sharedCall) {
	ctx, cancel := context.WithTimeout(s.mail.ctx, sendTimeout+shareFor)
	defer cancel()
	var sent []handoff.Message
	err := s.peers.Deliver(ctx, c.to, func(yield func(*wire.Envelope) bool) {
		for m := range c.messages {
			if sent = append(sent, m); !yield(wire.EncodeMessage(m)) {
				return
			}
		}
	})
	s.calls.end(c)
	for m := range c.messages { // if the call failed early
		sent = append(sent, m)
	}
	for _, m := range sent {
		s.finish(m, err)
	}
}

// finish reports a message whose call has failed. It may have arrived all the same.
func (s *sender) finish(m handoff.Message, err error) {
	s.room.Release(weight(m))
	if err != nil {
		s.counters.add(dropUndelivered, 1)
		s.mail.post(handoff.Unreachable{ID: m.ID, Error: status.Convert(err).Message()})
	}
}

// limit gives m's call a timeout. A Prepare's starts again whenever a slow link is seen to be carrying it.
func (s *sender) limit(ctx context.Context, m handoff.Message, timeout time.Duration) (context.Context, context.CancelFunc) {
	if _, ok := m.Body.(handoff.Prepare); !ok {
		return context.WithTimeout(ctx, timeout)
	}
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(timeout, cancel)
	go func() {
		defer timer.Stop()
		s.outgoing.watch(ctx, m.To.Addr, func() {
			timer.Reset(timeout)
			s.mail.post(handoff.Sending{Handoff: m.ID})
		})
	}()
	return ctx, cancel
}

func (s *server) Deliver(stream grpc.ClientStreamingServer[wire.Envelope, wire.Empty]) error {
	for {
		env, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return stream.SendAndClose(&wire.Empty{})
		} else if err != nil {
			return err
		}
		if err := s.receive(stream.Context(), env); err != nil {
			s.counters.add(refusedMessages, 1)
			return err
		}
	}
}

func (s *server) receive(ctx context.Context, env *wire.Envelope) error {
	m, err := wire.DecodeMessage(env, s.layout.Buckets)
	if err != nil {
		s.log.Warn("refused a message", "handoff", logID(handoff.ID(env.GetId())), "error", err)
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if !wire.CallerIs(ctx, m.From.Addr) {
		return status.Errorf(codes.PermissionDenied, "the caller's certificate is not for %v", m.From.Addr)
	}
	if err := s.checkFence(&m); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	unpackFINs(m, s.gate)
	s.mail.post(m)
	return nil
}
