package store

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A member that was rebuilt with the wrong list founds a store of its own. So the fleet's store is the one
// that has most of the endpoints: as their answers show, or as its list of members does. No other is believed.

// ErrTwoStores is the reason for an ErrUnreachable when only some other store answers.
var ErrTwoStores = errors.New("the addresses in 'store' are not all members of one store")

// A claim is a member's word that its store has so many of the endpoints.
type claim struct {
	member     *clientv3.Client
	cluster    uint64
	endpoints  int
	holdsFleet bool
	final      bool // that member will say no more
	err        error
}

// choose asks every member.
func (c *connection) choose(ctx context.Context) (*clientv3.Client, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	claims := make(chan claim, 2*len(c.members))
	for _, member := range c.members {
		go c.ask(ctx, member, claims)
	}
	var failure error
	answers, stores := map[uint64]int{}, map[uint64]claim{}
	for left := len(c.members); left > 0; {
		said := <-claims
		if said.final {
			left--
		} else {
			answers[said.cluster]++
		}
		if said.err != nil {
			if failure == nil {
				// One refusal may be an election. Do not wait that out on a member that is silent.
				failure = said.err
				defer time.AfterFunc(requestTimeout/4, cancel).Stop()
			}
			continue
		}
		said.endpoints = max(said.endpoints, answers[said.cluster])
		if stores[said.cluster] = said; said.cluster == c.cluster.Load() || 2*said.endpoints > len(c.members) {
			return c.trust(said), nil
		}
	}
	for _, said := range stores {
		if len(stores) == 1 && 2*said.endpoints == len(c.members) && said.holdsFleet && !c.refusesHalf.Load() {
			return c.trust(said), nil // none could have more, and no empty half is ever given the fleet
		}
		failure = fmt.Errorf("%w: that of %s has only %d of the %d. "+
			"Start the members that are down, correct that list, or empty the stray member and start it with all the others in 'member'",
			ErrTwoStores, said.member.Endpoints()[0], said.endpoints, len(c.members))
	}
	return nil, fmt.Errorf("%w: %w", ErrUnreachable, failure)
}

// RefuseHalf says whether to refuse a store that has just half of the endpoints, though it holds a fleet and no other answers. The rest
// may be other ways to it, or another fleet's. A node must outlast the loss of a way, and knows its own fleet. A command knows nothing.
func (c *connection) RefuseHalf(refuse bool) { c.refusesHalf.Store(refuse) }

func (c *connection) trust(said claim) *clientv3.Client {
	c.cluster.Store(said.cluster)
	c.trusted.Store(said.member)
	return said.member
}

func (c *connection) ask(ctx context.Context, member *clientv3.Client, claims chan<- claim) {
	said := claim{member: member}
	said.err = withCause(ctx, func(ctx context.Context) error {
		reads := []clientv3.Op{clientv3.OpGet(generationKey)}
		if key := c.rotten.Load(); key != nil {
			reads = append(reads, clientv3.OpGet(*key))
		}
		resp, err := member.Txn(ctx).Then(reads...).Commit() // a read needs a majority
		if err == nil && len(c.members) > 1 && c.checkAnswers(resp.Responses) != nil {
			sleep(ctx, requestTimeout/4) // the others come first, but its other records are better than none
		}
		if err == nil {
			said.cluster, said.holdsFleet = resp.Header.ClusterId, resp.Responses[0].GetResponseRange().GetCount() > 0
		}
		return err
	})
	if said.err == nil {
		if claims <- said; said.cluster != c.cluster.Load() { // else that has settled it, and a store that is slow has no time to spare
			said.endpoints = c.endpointsListedBy(ctx, member)
		}
	}
	said.final = true
	claims <- said
}

func (c *connection) endpointsListedBy(ctx context.Context, member *clientv3.Client) (count int) {
	list, err := member.MemberList(ctx, clientv3.WithSerializable())
	if err != nil {
		return 0
	}
	var listed Voters
	here := []netip.Addr{netip.IPv6Loopback()} // any address will do, if both sides have it
	for _, m := range list.Members {
		listed = append(listed, Voter{Addrs: hostsOf(ctx, slices.Concat(m.PeerURLs, m.ClientURLs), here)})
	}
	for _, endpoint := range c.members {
		if _, found := listed.At(hostsOf(ctx, endpoint.Endpoints(), here)...); found {
			count++
		}
	}
	return min(count, len(listed)) // two stores may share a host
}

// checkCluster notices that a member has come back as part of another store, before anything is restored into that.
func (c *connection) checkCluster(cluster uint64) error {
	if len(c.members) > 1 && cluster != c.cluster.Load() {
		return errors.New("its member is now in another store")
	}
	return nil
}

// Cluster identifies the store that last answered.
func (c *connection) Cluster() uint64 { return c.cluster.Load() }
