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
		l.background.Go(func() { s.deliverAlone(m) })
	} else if c, isNew := s.calls.add(m); isNew {
		l.background.Go(func() { s.deliverShared(c) })
	}
}

// isSmall includes what a flood has sent for each of thousands of buckets every second.
func isSmall(body handoff.Body) bool {
	switch b := body.(type) {
	case handoff.Offer, handoff.Admit, handoff.Vote, handoff.Decision, handoff.Ack, handoff.Receipt, handoff.Recall:
		return true
	case handoff.Prepare:
		const perFlow = 64 // bytes, about
		return b.Size()+perFlow*(len(b.Stragglers)+len(b.Ended)+len(b.Earlier)+len(b.Openings)) <= maxUnsent
	case handoff.List:
		return len(b.Superseded)+len(b.Rivals) == 0
	case handoff.Held:
		return len(b.Flows)+len(b.Ended) == 0
	}
	return false
}

func weight(m handoff.Message) int64 {
	prepare, _ := m.Body.(handoff.Prepare)
	return messageWeight + int64(prepare.Size())
}

func (s *sender) deliverAlone(m handoff.Message) {
	env := wire.EncodeMessage(m)
	timeout := sendTimeout + time.Duration(proto.Size(env))*time.Microsecond
	ctx, cancel := s.limit(laneOf(m), timeout, func() []handoff.Message { return []handoff.Message{m} })
	err := s.peers.Deliver(ctx, m.To.Addr, func(yield func(*wire.Envelope) bool) { yield(env) })
	cancel()
	s.finish(m, err)
}

func (s *sender) deliverShared(c *sharedCall) {
	ctx, cancel := s.limit(c.lane, sendTimeout+shareFor, func() []handoff.Message { return s.calls.soFar(c) })
	err := s.peers.Deliver(ctx, c.to, func(yield func(*wire.Envelope) bool) {
		for m := range c.messages {
			if !yield(wire.EncodeMessage(m)) {
				return
			}
		}
	})
	cancel()
	s.calls.end(c)
	for _, m := range s.calls.soFar(c) {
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

// limit gives a call a timeout. That of snapshots starts again whenever a slow link is seen to be carrying them.
func (s *sender) limit(l lane, timeout time.Duration, carried func() []handoff.Message) (context.Context, context.CancelFunc) {
	if !l.snapshots {
		return context.WithTimeout(s.mail.ctx, timeout)
	}
	ctx, cancel := context.WithCancel(s.mail.ctx)
	timer := time.AfterFunc(timeout, cancel)
	go func() {
		defer timer.Stop()
		s.outgoing.watch(ctx, l.to, func() {
			timer.Reset(timeout)
			for _, m := range carried() {
				s.mail.post(handoff.Sending{Handoff: m.ID})
			}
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
	s.mail.post(m)
	return nil
}
