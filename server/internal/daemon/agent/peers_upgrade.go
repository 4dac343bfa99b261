package agent

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

const sendTimeout = 2 * time.Second // and a second for each megabyte

// A caller carries a sender's messages by gRPC, while the fleet may have agents that take
// no streams. One that may be big has a call of its own, so that it delays no other.
type caller struct {
	sender   *sender
	peers    *wire.Pool
	outgoing *outgoing
	needed   func() bool
	calls    sharedCalls
}

func (s *caller) send(m handoff.Message, background *pool) {
	if !isSmall(m.Body) {
		background.Go(func() { s.deliverAlone(m) })
	} else if c, isNew := s.calls.add(m); isNew {
		background.Go(func() { s.deliverShared(c) })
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

func (s *caller) deliverAlone(m handoff.Message) {
	env := wire.EncodeMessage(m)
	timeout := sendTimeout + time.Duration(proto.Size(env))*time.Microsecond
	ctx, cancel := s.limit(laneOf(m), timeout, func() []handoff.Message { return []handoff.Message{m} })
	err := s.peers.Deliver(ctx, m.To.Addr, func(yield func(*wire.Envelope) bool) { yield(env) })
	cancel()
	s.sender.Finished(m, err)
}

func (s *caller) deliverShared(c *sharedCall) {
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
		s.sender.Finished(m, err)
	}
}

// limit gives a call a timeout. That of snapshots starts again whenever a slow link is seen to be carrying them.
func (s *caller) limit(l lane, timeout time.Duration, carried func() []handoff.Message) (context.Context, context.CancelFunc) {
	if !l.snapshots {
		return context.WithTimeout(s.sender.mail.ctx, timeout)
	}
	ctx, cancel := context.WithCancel(s.sender.mail.ctx)
	timer := time.AfterFunc(timeout, cancel)
	go func() {
		defer timer.Stop()
		s.outgoing.watch(ctx, l.to, func() {
			timer.Reset(timeout)
			for _, m := range carried() {
				s.sender.Sending(m.ID)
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
		if err := s.openEnvelope(stream.Context(), env); err != nil {
			s.counters.add(refusedMessages, 1)
			return err
		}
	}
}

func (s *server) openEnvelope(ctx context.Context, env *wire.Envelope) error {
	m, err := wire.DecodeMessage(env, s.layout.Buckets)
	if err != nil {
		s.log.Warn("refused a message", "handoff", logID(handoff.ID(env.GetId())), "error", err)
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if !wire.CallerIs(ctx, m.From.Addr) {
		return status.Errorf(codes.PermissionDenied, "the caller's certificate is not for %v", m.From.Addr)
	}
	if err := s.receive(m); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}

// watch calls slow each time that it finds the link to be what a peer is waiting for, until ctx ends.
func (o *outgoing) watch(ctx context.Context, to netip.Addr, slow func()) {
	for looks, isSlow := time.Tick(wire.LookInterval), o.watchLink(to); ; {
		select {
		case <-ctx.Done():
			return
		case <-looks:
		}
		if isSlow() {
			slow()
		}
	}
}
