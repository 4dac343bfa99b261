package embedded

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
)

// A watcher asks for one prefix, and notes the revisions of the events in each message.
type watcher struct {
	grpc.ServerStream
	prefix string
	got    [][]int64
}

func (w *watcher) RecvMsg(m any) error {
	m.(*pb.WatchRequest).RequestUnion = &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(w.prefix)}}
	return nil
}

func (w *watcher) SendMsg(m any) error {
	var revisions []int64
	for _, e := range m.(*pb.WatchResponse).Events {
		revisions = append(revisions, e.Kv.ModRevision)
	}
	w.got = append(w.got, revisions)
	return nil
}

func TestOnlyABurstOfChangesToTheMembersIsGathered(t *testing.T) {
	for prefix, want := range map[string]string{
		"/relay/steering/members/": "[[1] [2 3] [4] [] [5] [6]]",
		"/relay/steering/":         "[[1] [2] [3] [4] [] [5] [6] [7]]",
	} {
		synctest.Test(t, func(t *testing.T) {
			w, watches := &watcher{prefix: prefix}, new(atomic.Int64)
			g := &gatherer{ServerStream: w, watches: watches}
			_ = g.RecvMsg(new(pb.WatchRequest))
			send := func(revisions ...int64) {
				for _, r := range revisions {
					_ = g.SendMsg(&pb.WatchResponse{Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: r}}}})
				}
			}
			wait := func(d time.Duration) { time.Sleep(d); synctest.Wait() }
			send(1, 2, 3)
			wait(gatherPerWatch)
			send(4)
			_ = g.SendMsg(new(pb.WatchResponse)) // a sign of progress
			send(5)
			wait(time.Second)
			send(6, 7)
			g.end()
			wait(time.Second)
			if got := fmt.Sprint(w.got); got != want || watches.Load() != 0 {
				t.Errorf("a watch of %s got %s, want %s; %d are counted", prefix, got, want, watches.Load())
			}
		})
	}
}
