package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/tidewater/relay/internal/delay"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// askEvery is how often a follower asks for a sign of life.
const askEvery = time.Second

// gathered is the most responses that wait for a follower, and then make one update.
const gathered = 256

// A stream carries one watch from one member. It is gRPC's own, since etcd's client
// would go on after a break, without asking whether the history is still the same.
type stream struct {
	pb.Watch_WatchClient
	member *clientv3.Client
	ctx    context.Context
	end    context.CancelCauseFunc
}

func (c *connection) openStream(ctx context.Context) (_ *stream, err error) {
	s := &stream{}
	if s.member, err = c.member(ctx); err != nil {
		return nil, err
	}
	s.ctx, s.end = context.WithCancelCause(clientv3.WithRequireLeader(ctx))
	s.Watch_WatchClient, err = pb.NewWatchClient(s.member.ActiveConnection()).Watch(s.ctx, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		s.end(nil)
		c.trusted.CompareAndSwap(s.member, nil)
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	return s, nil
}

// FollowsMembers reports whether r begins the watch of [Store.FollowMembers].
func FollowsMembers(r *pb.WatchRequest) bool {
	return string(r.GetCreateRequest().GetKey()) == membersPrefix
}

// revisionSince makes a read, unless member has answered another request of this daemon since last.
func (s *Store) revisionSince(ctx context.Context, last *mark, member *clientv3.Client) (int64, error) {
	if r := s.latest.Load(); r != last && r.Generation == s.generation && s.trusted.Load() == member {
		return r.Number, nil
	}
	resp, err := s.txn(ctx, nil)
	if err != nil {
		return 0, err
	}
	return resp.Header.Revision, nil
}

// watch asks for a sign of life every second, because a store that is paused
// or cut off looks just like a fleet at rest. So does one that has lost
// everything, where the watch would wait for a revision far in the future.
func (f *follower) watch(s *stream) error {
	defer s.end(nil)
	pinned, loaded := f.Store, f.revision
	silence := time.AfterFunc(askEvery+requestTimeout, func() {
		pinned.trusted.CompareAndSwap(s.member, nil)
		s.end(errors.New("it has gone silent"))
	})
	defer silence.Stop()
	create := &pb.WatchCreateRequest{Key: []byte(f.prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(f.prefix)), StartRevision: loaded + 1}
	go func() {
		_ = s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) // Recv says what went wrong
		for last := pinned.latest.Load(); tick.Wait(s.ctx, askEvery); last = pinned.latest.Load() {
			_ = s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
			if revision, err := pinned.revisionSince(s.ctx, last, s.member); err != nil {
				s.end(err)
			} else if revision == loaded && pinned.trusted.Load() == s.member && silence.Stop() {
				// etcd gives no sign of life until it has reached the watch's first revision. Another member's answer is none.
				silence.Reset(askEvery + requestTimeout)
			}
		}
	}()

	responses := make(chan *pb.WatchResponse, gathered)
	go s.receive(pinned.connection, responses, func() { silence.Reset(askEvery + requestTimeout) })
	for first := range responses {
		all := []*pb.WatchResponse{first}
		for range len(responses) {
			all = append(all, <-responses)
		}
		delay.Maybe()
		if err := f.take(s.ctx, all); err != nil {
			return err
		}
	}
	return context.Cause(s.ctx)
}

// receive closes responses when the stream has ended.
func (s *stream) receive(c *connection, responses chan<- *pb.WatchResponse, heard func()) {
	defer close(responses)
	for {
		resp, err := s.Recv()
		if err == nil && resp.Canceled {
			err = fmt.Errorf("it ended the watch: %s", cmp.Or(resp.CancelReason, "that revision has been compacted"))
		}
		for _, e := range resp.GetEvents() {
			if rot := c.checkRecords(e.Kv); rot != nil { // a watch that is behind is served from the disk
				c.trusted.CompareAndSwap(s.member, nil)
				err = rot
			}
		}
		if err != nil {
			s.end(err)
			return
		}
		heard()
		select {
		case responses <- resp:
		case <-s.ctx.Done():
			return
		}
	}
}

// take makes one update of all the responses.
func (f *follower) take(ctx context.Context, responses []*pb.WatchResponse) error {
	var events []*mvccpb.Event
	var progress int64
	for _, resp := range responses {
		if events = append(events, resp.Events...); len(resp.Events) == 0 && !resp.Created {
			progress = resp.Header.Revision
		}
	}
	if len(events) > 0 {
		if err := f.deliverEvents(ctx, events); err != nil {
			return err
		}
		sleep(ctx, time.Duration(len(f.listing.members.Gateways))*f.pausePerGateway)
	}
	f.revision = max(f.revision, progress) // one that is left far behind would be compacted
	f.listing.at.Number = f.revision
	f.listed.Store(new(f.listing))
	return nil
}
