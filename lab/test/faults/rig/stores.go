package rig

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/lab"
)

// Member returns a client of one member of the store.
func (r *Rig) Member(name string) *clientv3.Client {
	r.t.Helper()
	_, certs := r.Access()
	id, err := pki.Load(certs)
	r.Check(err)
	member, err := store.Dial(r.MustStatus().Node(name).Addrs[0].String(), id, r.Dial)
	r.Check(err)
	r.t.Cleanup(func() { member.Close() })
	return member
}

// StoreRoles returns which member of the store leads, once all of them vote.
func (r *Rig) StoreRoles() (leader string, followers []string) {
	r.t.Helper()
	members := map[string]*clientv3.Client{}
	for _, n := range r.MustStatus().Nodes {
		if n.Role == lab.Store {
			members[n.Name] = r.Member(n.Name)
		}
	}
	r.Eventually("one store led all the others", func() bool {
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
		defer cancel()
		leader, followers = "", nil
		for name, member := range members {
			switch status, err := member.Status(ctx, member.Endpoints()[0]); {
			case err != nil || status.IsLearner || status.Leader == 0:
				return false
			case status.Leader == status.Header.MemberId:
				leader = name
			default:
				followers = append(followers, name)
			}
		}
		return len(followers) == len(members)-1
	})
	return leader, followers
}
