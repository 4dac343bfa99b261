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

// A Voter is a member of the store that counts towards its majority, or is about to.
type Voter struct {
	Addrs   []netip.Addr // of its host; none if it is silent, and its name is unknown here
	Healthy bool         // it has just served a read, so it is in a majority and has caught up
	Joining bool         // it has no vote yet
}

// Voters is all of them.
type Voters []Voter

// Voters asks every member. One that is not among this connection's endpoints counts as unhealthy.
func (c *connection) Voters(ctx context.Context) (Voters, error) {
	return c.voters(ctx, c.healthyMembers)
}

// Endpoints returns how many members it was told of.
func (c *connection) Endpoints() int { return len(c.members) }

// ListVoters is Voters without their health. It waits for a member that is down only if it must ask where the members are.
func (c *connection) ListVoters(ctx context.Context) (Voters, error) {
	voters, err := c.voters(ctx, func(context.Context) []uint64 { return nil })
	if !voters.AllPlaced() {
		return c.Voters(ctx)
	}
	return voters, err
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
		addrs := hostsOf(ctx, slices.Concat(m.PeerURLs, m.ClientURLs), nil)
		if i := slices.Index(healthy, m.ID); i >= 0 && len(addrs) == 0 { // the names that it advertises need not be known here
			addrs = hostsOf(ctx, c.members[i].Endpoints(), c.ownAddrs(ctx))
		}
		voters = append(voters, Voter{addrs, !m.IsLearner && slices.Contains(healthy, m.ID), m.IsLearner})
	}
	return voters, nil
}

// ZonesPrefix and an address make the key of a member's zone. It is outside the fleet's records, so it outlasts their loss.
const ZonesPrefix = "/relay-store/zones/"

// VotersIn returns the addresses of the members that have said that they are in a zone.
func (c *connection) VotersIn(ctx context.Context, zone string) (addrs []netip.Addr, err error) {
	err = c.request(ctx, func(ctx context.Context, member *clientv3.Client) error {
		resp, err := member.Get(ctx, ZonesPrefix, clientv3.WithPrefix())
		if err != nil {
			return err
		}
		for _, kv := range resp.Kvs {
			if addr, _ := netip.ParseAddr(string(kv.Key[len(ZonesPrefix):])); string(kv.Value) == zone {
				addrs = append(addrs, addr)
			}
		}
		return nil
	})
	return addrs, err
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

// hostsOf gives own for a name with a loopback address, such as a host's own has on Debian.
func hostsOf(ctx context.Context, urls []string, own []netip.Addr) (addrs []netip.Addr) {
	for _, text := range urls {
		u, err := url.Parse(text)
		if err != nil {
			continue
		}
		found, _ := net.DefaultResolver.LookupNetIP(ctx, "ip4", u.Hostname())
		for _, addr := range found {
			if addr = addr.Unmap(); addr.IsLoopback() && addr.String() != u.Hostname() {
				addrs = append(addrs, own...)
			} else if !addr.IsUnspecified() {
				addrs = append(addrs, addr)
			}
		}
	}
	return addrs
}

// ownAddrs returns those from which this host reaches the members. Its others, such as a VIP, may be on every host.
func (c *connection) ownAddrs(ctx context.Context) (own []netip.Addr) {
	for _, member := range c.members {
		for _, addr := range hostsOf(ctx, member.Endpoints(), nil) {
			if route, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(addr, 1))); err == nil { // it sends nothing
				own = append(own, route.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap())
				route.Close()
			}
		}
	}
	return own
}

// AllPlaced reports whether every member's host is known.
func (v Voters) AllPlaced() bool {
	return !slices.ContainsFunc(v, func(m Voter) bool { return len(m.Addrs) == 0 })
}

func (m Voter) on(host []netip.Addr) bool {
	return slices.ContainsFunc(host, func(a netip.Addr) bool { return slices.Contains(m.Addrs, a) })
}

// Hosts returns the addresses of its members, and those by which this connection reaches them.
func (c *connection) Hosts(ctx context.Context) (addrs []netip.Addr, _ error) {
	voters, err := c.ListVoters(ctx)
	for _, v := range voters {
		addrs = append(addrs, v.Addrs...)
	}
	for _, member := range c.members {
		addrs = append(addrs, hostsOf(ctx, member.Endpoints(), nil)...)
	}
	return addrs, err
}

// At returns the member that runs on the host with those addresses.
func (v Voters) At(host ...netip.Addr) (Voter, bool) {
	if i := slices.IndexFunc(v, func(m Voter) bool { return m.on(host) }); i >= 0 {
		return v[i], true
	}
	return Voter{}, false
}

// CanSpare reports whether a majority is healthy without a host.
func (v Voters) CanSpare(host ...netip.Addr) bool {
	votes := slices.DeleteFunc(slices.Clone(v), func(m Voter) bool { return m.Joining })
	others := slices.DeleteFunc(slices.Clone(votes), func(m Voter) bool { return !m.Healthy || m.on(host) })
	return len(others) > len(votes)/2
}
