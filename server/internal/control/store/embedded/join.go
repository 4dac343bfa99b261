package embedded

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/tidewater/relay/server/internal/control/store"
)

const changeTimeout = 3 * time.Second

// join has this member added as a learner, in place of whatever had its
// address. So it may be killed at any point, and begin again.
func (m *member) join(ctx context.Context, cfg *embed.Config, reports map[string]report) error {
	return m.withVoter(ctx, reports, func(ctx context.Context, voter *clientv3.Client) error {
		self := socket(m.Addr, peerPort).String()
		list, err := voter.MemberList(ctx)
		if err != nil {
			return err
		}
		if old := memberAt(list.Members, self); old != nil {
			if _, err := voter.MemberRemove(ctx, old.ID); err != nil {
				return fmt.Errorf("remove its last identity: %w", err)
			}
		}
		added, err := voter.MemberAddAsLearner(ctx, []string{self})
		if err != nil {
			return fmt.Errorf("add it as a learner: %w", err)
		}
		m.Log.Warn("joining the store as a new member, which will vote once it has caught up")
		cfg.ClusterState = embed.ClusterStateFlagExisting
		cfg.InitialCluster = m.cluster(func(url string) bool { return memberAt(added.Members, url) != nil })
		return m.disk.beginLearning()
	})
}

func memberAt(members []*pb.Member, url string) *pb.Member {
	if i := slices.IndexFunc(members, func(m *pb.Member) bool { return slices.Contains(m.PeerURLs, url) }); i >= 0 {
		return members[i]
	}
	return nil
}

// promote asks for a vote, which etcd refuses to a learner that lags.
func (m *member) promote(ctx context.Context, id uint64) error {
	return m.withVoter(ctx, m.survey(ctx), func(ctx context.Context, voter *clientv3.Client) error {
		_, err := voter.MemberPromote(ctx, id)
		return err
	})
}

// withVoter calls f with a client of some member that has a leader, or returns errWaiting.
func (m *member) withVoter(ctx context.Context, reports map[string]report, f func(context.Context, *clientv3.Client) error) error {
	for name, r := range reports {
		if !r.Led || r.Learner {
			continue
		}
		voter, err := store.Dial(m.Members[name].String(), m.identity, nil)
		if err != nil {
			return err
		}
		defer voter.Close()
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		return f(ctx, voter)
	}
	return errWaiting
}
