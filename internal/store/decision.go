package store

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	decisionsPrefix = root + "decisions/"
	// hedgeAfter is short because connections are frozen, and a proposal that
	// went to a leader which has just died is never answered.
	hedgeAfter = 50 * time.Millisecond
)

// Decide proposes a handoff's decision, and returns the one that stands. It
// asks the leader, and then every member again and again, until ctx ends.
func (s *Store) Decide(ctx context.Context, handoff uint64, commit bool) (committed bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, first := make(chan bool, 1), s.leader.Load()
	try := func(member *clientv3.Client) {
		if committed, err := propose(ctx, member, handoff, commit); err == nil {
			select {
			case answers <- committed:
				s.leader.CompareAndSwap(first, member) // until TrackLeader knows better
			default:
			}
		}
	}
	members := s.members
	if first != nil {
		members = []*clientv3.Client{first}
	}
	for {
		for _, member := range members {
			go try(member)
		}
		select {
		case committed := <-answers:
			return committed, nil
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(hedgeAfter):
			members = s.members
		}
	}
}

func propose(ctx context.Context, member *clientv3.Client, handoff uint64, commit bool) (bool, error) {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), requestTimeout)
	defer cancel()
	key := fmt.Sprintf("%s%016x", decisionsPrefix, handoff)
	resp, err := member.Txn(ctx).If(unchanged(key, 0)).Then(clientv3.OpPut(key, strconv.FormatBool(commit))).Else(clientv3.OpGet(key)).Commit()
	if err != nil || resp.Succeeded {
		return commit, err
	}
	return strconv.ParseBool(string(resp.Responses[0].GetResponseRange().Kvs[0].Value))
}

// TrackLeader spares decisions the trip through a follower, and keeps a
// connection to each member open, until ctx ends.
func (s *Store) TrackLeader(ctx context.Context) {
	for ctx.Err() == nil {
		round, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		for _, member := range s.members {
			go func() {
				st, err := etcdserverpb.NewMaintenanceClient(member.ActiveConnection()).Status(round, &etcdserverpb.StatusRequest{})
				if err == nil && st.Leader == st.Header.MemberId {
					s.leader.Store(member)
				}
			}()
		}
		<-round.Done()
		cancel()
	}
}
