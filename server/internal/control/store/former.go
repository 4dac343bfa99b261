package store

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A front that was removed must stay so, as a gateway must (gone.go). The serial of its key stands in for an incarnation.

func formerName(f fleet.Front) string { return fmt.Sprintf("%v/%d", f.Addr, f.KeySerial) }

func parseFormer(name string) (f fleet.Front) {
	addr, serial, _ := strings.Cut(name, "/")
	f.Addr, _ = netip.ParseAddr(addr) // formerName wrote both
	f.KeySerial, _ = strconv.ParseInt(serial, 10, 64)
	return f
}

func putFormer(fronts ...fleet.Front) (ops []clientv3.Op) {
	for _, f := range fronts {
		ops = append(ops, putJSON(formerPrefix+formerName(f), struct{ Mode fleet.Mode }{f.Mode}))
	}
	return ops
}

// returned is f as a front that has come back, if it had been removed.
func returned(f fleet.Front, m fleet.Members) fleet.Front {
	if last := m.LastRemovedAt(f.Addr); last > 0 {
		f.KeySerial = max(f.KeySerial, last+1)
	}
	return f
}

// keepFormerFronts stores the removals that are remembered, and undoes what staler memories have put back. It returns the members after that.
func (s *Store) keepFormerFronts(ctx context.Context, remembered fleet.Members) (fleet.Members, error) {
	for {
		l, resp, err := s.list(ctx)
		if err != nil {
			return fleet.Members{}, err
		}
		stored := l.members
		unknown := slices.DeleteFunc(slices.Clone(remembered.FormerFronts), func(f fleet.Front) bool { return f.KeySerial <= stored.LastRemovedAt(f.Addr) })
		if len(unknown) > 0 {
			err = s.inBatches(ctx, putFormer(unknown...))
		} else if i := slices.IndexFunc(stored.Fronts, stored.IsFormer); i >= 0 {
			err = Fronts{stored, resp.revision(), s}.Remove(ctx, stored.Fronts[i].Name)
		} else {
			return stored, nil
		}
		if err != nil {
			return stored, err
		}
	}
}

// expireFormerFronts unlists all but the latest, since every daemon keeps the list.
func (s *Store) expireFormerFronts(ctx context.Context) error {
	const kept = 256
	resp, err := s.txn(ctx, nil, getPrefix(formerPrefix, clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortDescend)))
	if err != nil {
		return err
	}
	var ops []clientv3.Op
	for i, kv := range results(resp, 0) {
		if i >= kept {
			ops = append(ops, clientv3.OpDelete(string(kv.Key)))
		}
	}
	return s.inBatches(ctx, ops)
}

// AddrsOfFront returns each address at which a front of that name has had a record in this generation.
func (s *Store) AddrsOfFront(ctx context.Context, name string) (addrs []netip.Addr, _ error) {
	prefix := enrolledPrefix + name + "/"
	resp, err := s.txn(ctx, nil, getPrefix(prefix))
	if err != nil {
		return nil, err
	}
	for _, text := range names(results(resp, 0), prefix) {
		if addr, err := netip.ParseAddr(text); err == nil { // or it is another's, with a slash in its name
			addrs = append(addrs, addr)
		}
	}
	return addrs, nil
}
