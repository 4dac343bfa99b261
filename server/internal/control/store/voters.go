package store

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A Voter is a member of the store that counts towards its majority.
type Voter struct {
	Addrs   []netip.Addr // of its host
	Healthy bool         // it has just served a read, so it is in a majority and has caught up
}

// Voters is all of them.
type Voters []Voter

// Voters asks every member. One that is not among this connection's endpoints counts as unhealthy.
func (c *connection) Voters(ctx context.Context) (Voters, error) {
	return c.voters(ctx, c.healthyMembers)
}

// Endpoints returns how many members it was told of.
func (c *connection) Endpoints() int { return len(c.members) }

// ListVoters is Voters without their health, so it waits for no member that is down.
func (c *connection) ListVoters(ctx context.Context) (Voters, error) {
	return c.voters(ctx, func(context.Context) []uint64 { return nil })
}

func (c *connection) voters(ctx context.Context, healthyMembers func(context.Context) []uint64) (voters Voters, err error) {
	var list *clientv3.MemberListResponse
	if err := c.request(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
		list, err = member.MemberList(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	healthy := healthyMembers(ctx)
	for _, m := range list.Members {
		if !m.IsLearner {
			voters = append(voters, Voter{hostsOf(ctx, slices.Concat(m.PeerURLs, m.ClientURLs)), slices.Contains(healthy, m.ID)})
		}
	}
	return voters, nil
}

func (c *connection) healthyMembers(ctx context.Context) []uint64 {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), requestTimeout)
	defer cancel()
	ids := make([]uint64, len(c.members))
	var asking sync.WaitGroup
	for i, member := range c.members {
		asking.Go(func() {
			if resp, err := member.Txn(ctx).Then(clientv3.OpGet(generationKey)).Commit(); err == nil {
				ids[i] = resp.Header.MemberId
			}
		})
	}
	asking.Wait()
	return ids
}

func hostsOf(ctx context.Context, urls []string) (addrs []netip.Addr) {
	for _, text := range urls {
		if u, err := url.Parse(text); err == nil {
			found, _ := net.DefaultResolver.LookupNetIP(ctx, "ip4", u.Hostname())
			for _, addr := range found {
				addrs = append(addrs, addr.Unmap())
			}
		}
	}
	return addrs
}

// At returns the member that runs on a host.
func (v Voters) At(host netip.Addr) (Voter, bool) {
	if i := slices.IndexFunc(v, func(m Voter) bool { return slices.Contains(m.Addrs, host) }); i >= 0 {
		return v[i], true
	}
	return Voter{}, false
}

// CanSpare reports whether a majority is healthy without a host.
func (v Voters) CanSpare(host netip.Addr) bool {
	others := slices.DeleteFunc(slices.Clone(v), func(m Voter) bool { return !m.Healthy || slices.Contains(m.Addrs, host) })
	return len(others) > len(v)/2
}
