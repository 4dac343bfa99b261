package store

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A Voter is a member of the store that counts towards its majority, or is about to.
type Voter struct {
	Addrs   []netip.Addr // of its host; none if its name is unknown here, and it answers at no endpoint
	Healthy bool         // it has just served a read, so it is in a majority and has caught up; or, if it has no Addrs, it is linked to one that has
	Joining bool         // it has no vote yet
	Relays  bool         // it is a "relay store", whose etcd knows only Unix sockets. Those are named by its address, so it has Addrs

	Endpoints []string // the hosts and ports at which it says that it serves
	PeerPort  string   // another member on its host can have that only at another address
	id        uint64
}

// Voters is all of them.
type Voters []Voter

// Voters asks every member. One that is on a known host, and not among this connection's endpoints, counts as unhealthy.
func (c *connection) Voters(ctx context.Context) (Voters, error) {
	return c.voters(ctx, c.healthyMembers, func(ctx context.Context) []uint64 {
		linked, _ := c.linkedMembers(ctx) // or none is known to be up
		return linked
	})
}

// Endpoints returns how many members it was told of.
func (c *connection) Endpoints() int { return len(c.members) }

// ListVoters is Voters without their health. It waits for a member that is down only if it must ask where the members are.
func (c *connection) ListVoters(ctx context.Context) (Voters, error) {
	none := func(context.Context) []uint64 { return nil }
	voters, err := c.voters(ctx, none, none)
	if !voters.AllPlaced() {
		return c.Voters(ctx)
	}
	return voters, err
}

func (c *connection) voters(ctx context.Context, healthyMembers, linkedMembers func(context.Context) []uint64) (voters Voters, err error) {
	var list *clientv3.MemberListResponse
	if err := c.request(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
		list, err = member.MemberList(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	healthy, linked := healthyMembers(ctx), sync.OnceValue(func() []uint64 { return linkedMembers(ctx) })
	for _, m := range list.Members {
		addrs := hostsOf(ctx, slices.Concat(m.PeerURLs, m.ClientURLs), nil)
		if i := slices.Index(healthy, m.ID); i >= 0 && len(addrs) == 0 { // the names that it advertises need not be known here
			addrs = hostsOf(ctx, c.members[i].Endpoints(), c.ownAddrs(ctx))
		}
		up := slices.Contains(healthy, m.ID) || len(addrs) == 0 && slices.Contains(linked(), m.ID)
		v := Voter{Addrs: addrs, Healthy: up && !m.IsLearner, Joining: m.IsLearner, Endpoints: hostPortsOf(m.ClientURLs), id: m.ID}
		v.Relays = slices.ContainsFunc(m.PeerURLs, func(u string) bool { return strings.HasPrefix(u, "unix://") })
		for _, peer := range hostPortsOf(m.PeerURLs) {
			_, v.PeerPort, _ = net.SplitHostPort(peer)
		}
		voters = append(voters, v)
	}
	return voters, nil
}

func hostPortsOf(urls []string) (all []string) {
	for _, text := range urls {
		if u, err := url.Parse(text); err == nil {
			all = append(all, u.Host)
		}
	}
	return all
}

// IsLinked reports whether a member that answers has a link to v, or is v. A link outlasts a host's power by a few seconds.
func (c *connection) IsLinked(ctx context.Context, v Voter) (bool, error) {
	linked, err := c.linkedMembers(ctx)
	return slices.Contains(linked, v.id), err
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

// IsAt reports whether a host and port may be one of m's.
func (m Voter) IsAt(ctx context.Context, hostPort string) bool {
	return slices.Contains(m.Endpoints, hostPort) || m.on(hostsOf(ctx, []string{"https://" + hostPort}, nil))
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

// MayBeAt reports whether a member runs on the host with those addresses, or on one that is unknown.
func (v Voters) MayBeAt(host ...netip.Addr) bool {
	_, found := v.At(host...)
	return found || !v.AllPlaced()
}

// Supposing returns v with members on a host that has so many listeners at their peer port. One member may listen in both families.
func (v Voters) Supposing(host []netip.Addr, listeners []netip.AddrPort) Voters {
	v = slices.Clone(v)
	for i, m := range v {
		room := map[bool]int{}
		for _, at := range listeners {
			if strconv.Itoa(int(at.Port())) == m.PeerPort {
				room[at.Addr().Is4()]++
			}
		}
		there := 0
		for _, other := range v {
			if other.on(host) && other.PeerPort == m.PeerPort {
				there++
			}
		}
		if most := max(room[true], room[false]); m.Healthy && len(m.Addrs) == 0 && most > max(there, 1) {
			v[i].Addrs = host
		}
	}
	return v
}

// CanSpare reports whether a majority is healthy without some hosts, each given by its addresses.
// Each is taken to have as many as it could of the members whose hosts are unknown, which is one for each port.
func (v Voters) CanSpare(hosts ...[]netip.Addr) bool {
	votes, left, unplaced := 0, 0, map[string]int{}
	for _, m := range v {
		if !m.Joining {
			votes++
		}
		if m.Healthy && len(m.Addrs) == 0 {
			unplaced[m.PeerPort]++
		} else if m.Healthy && !slices.ContainsFunc(hosts, m.on) {
			left++
		}
	}
	for port, count := range unplaced {
		for _, host := range hosts {
			if !slices.ContainsFunc(v, func(m Voter) bool { return m.on(host) && m.PeerPort == port }) {
				count--
			}
		}
		left += max(count, 0)
	}
	return left > votes/2
}

// Doubt is a sentence for the end of a refusal, if that may be only for lack of knowing where the members are.
func (v Voters) Doubt() string {
	if v.AllPlaced() {
		return ""
	}
	return ". A member whose name does not resolve here, and which is not in --store, counts as being on a host that is drained: list every member there"
}
