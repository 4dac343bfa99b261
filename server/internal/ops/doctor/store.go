package doctor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/version"
	"github.com/tidewater/relay/server/internal/ops/setup"
)

// checkStore asks each member by itself, since the daemons' client hides the loss of one.
func (e *exam) checkStore() Finding {
	if len(e.Stores) == 0 {
		return fail("no store is named", "set store in the configuration")
	}
	findings, clusters := make([]Finding, len(e.Stores)), make([]uint64, len(e.Stores))
	var asking sync.WaitGroup
	for i, endpoint := range e.Stores {
		asking.Go(func() { findings[i] = e.askMember(store.HostPort(endpoint), &clusters[i]) })
	}
	asking.Wait()
	stores := map[uint64][]string{}
	for i, cluster := range clusters {
		stores[cluster] = append(stores[cluster], e.Stores[i])
	}
	if delete(stores, 0); len(stores) > 1 {
		return fail(fmt.Sprintf("%v: %v", store.ErrTwoStores, slices.SortedFunc(maps.Values(stores), slices.Compare)),
			"correct that list, or empty the stray member and start it with all the others in 'member'")
	}
	var details, remedies []string
	for _, f := range findings {
		if f.Status != OK {
			details, remedies = append(details, f.Detail), append(remedies, f.Remedy)
		}
	}
	if len(details) == 0 {
		return ok("all %d members answer, and take writes", len(e.Stores))
	}
	slices.Sort(remedies)
	f := fail(strings.Join(details, "; "), strings.Join(slices.Compact(remedies), "; "))
	if len(details) < len(e.Stores) {
		f.Status = Warning
	}
	return f
}

func (e *exam) askMember(addr string, cluster *uint64) Finding {
	ctx, cancel := context.WithTimeout(e.ctx, patience)
	defer cancel()
	// etcd's client would call either of these a timeout.
	conn, err := (&tls.Dialer{Config: e.id.Client()}).DialContext(ctx, "tcp", addr)
	if errors.As(err, new(*tls.CertificateVerificationError)) {
		return fail(addr+": "+err.Error(), "give this host the fleet's ca.pem, and the store a current certificate for that address")
	} else if err != nil {
		return fail(addr+": "+err.Error(), "start that store, and let TCP through to its port")
	}
	conn.Close()

	err = e.withStore([]string{addr}, func(ctx context.Context, s *store.Store) error {
		defer func() { *cluster = s.Cluster() }()
		return s.TryWrite(ctx)
	})
	if errors.Is(err, store.ErrFull) {
		return fail(addr+" is out of space, and takes no writes", "'relay store' clears that once it has room; with your own etcd, compact and defragment it, and run 'etcdctl alarm disarm'")
	} else if errors.Is(err, store.ErrUnreachable) {
		return fail(addr+" listens, but gives no answer to a write", "bring back a majority of the stores, and see that their ca.pem has this host's authority, and that this certificate has a role and is not revoked")
	}
	return ok("")
}

func (e *exam) withStore(endpoints []string, use func(context.Context, *store.Store) error) error {
	s, err := store.Connect(endpoints, e.id, nil)
	if err != nil {
		return err
	}
	defer s.Close()
	ctx, cancel := context.WithTimeout(e.ctx, patience)
	defer cancel()
	return use(ctx, s)
}

func (e *exam) checkFleet() Finding {
	err := e.withStore(e.Stores, func(ctx context.Context, s *store.Store) (err error) {
		if e.layout, err = s.Layout(ctx); err == nil {
			e.members, err = s.Members(ctx)
		}
		return err
	})
	switch {
	case errors.Is(err, store.ErrNoFleet):
		return fail(err.Error(), "run 'relay init' if the fleet is new; one that is running refills the store by itself")
	case errors.As(err, new(version.Mismatch)):
		return fail(err.Error(), "see docs/guides/upgrading.md")
	case err != nil:
		return fail(err.Error(), "bring back a majority of the stores")
	}
	e.replies = e.callPeers()
	if err := setup.CheckGuarded(e.layout, e.members.AddrsBeyond(fleet.Members{})); err != nil {
		return fail(err.Error(), "run 'relay setup' and 'relay join' again, with only the fleet's addresses")
	}
	return ok("%d gateways, %d fronts and %d buckets", len(e.members.Gateways), len(e.members.Fronts), e.layout.Buckets)
}
