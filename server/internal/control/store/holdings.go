package store

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A gateway's holdings are a base and a short log of changes to that, so the bytes
// that a handoff writes follow the buckets that it moves. Fronts read the log only
// when they start. After that they get each new base, and the claims that each change
// adds. A change that adds none, as a source's do, does not reach them.

// maxChanges bounds the keys that a census reads.
const maxChanges = 32

func ownerPath(owner steering.Peer) string {
	return fmt.Sprintf("%v/%x", owner.Addr, owner.Incarnation)
}

func baseKey(owner steering.Peer) string   { return basesPrefix + ownerPath(owner) }
func changesOf(owner steering.Peer) string { return changesPrefix + ownerPath(owner) + "/" }
func newClaimsKey(addr netip.Addr) string  { return newClaimsPrefix + addr.String() }

func baseOwner(key []byte) (owner steering.Peer, err error) {
	addr, incarnation, _ := strings.Cut(strings.TrimPrefix(string(key), basesPrefix), "/")
	if owner.Addr, err = netip.ParseAddr(addr); err == nil {
		owner.Incarnation, err = strconv.ParseUint(incarnation, 16, 64)
	}
	return owner, err
}

func putProto(key string, m proto.Message) clientv3.Op {
	value, err := proto.Marshal(m)
	if err != nil {
		panic(err) // it has no field that could be invalid
	}
	return clientv3.OpPut(key, string(summedProto(key, value)))
}

func putBase(h steering.Holdings) clientv3.Op {
	return putProto(baseKey(h.Owner), wire.EncodeHoldings(h))
}

// A holdingsLog is how one gateway's holdings are stored just now.
type holdingsLog struct {
	owner        steering.Peer
	baseRevision int64 // zero if there is none
	changes      int
}

func (l holdingsLog) nextKey() string { return fmt.Sprintf("%s%02d", changesOf(l.owner), l.changes) }

// unchanged holds until any write, for that makes either a new base or the next change.
func (l holdingsLog) unchanged() []clientv3.Cmp {
	return []clientv3.Cmp{unchanged(baseKey(l.owner), l.baseRevision), unchanged(l.nextKey(), 0)}
}

// write returns the operations that replace before with h, and whether they make a new base.
func (l holdingsLog) write(before, h steering.Holdings) (ops []clientv3.Op, rebases bool) {
	c := h.Since(before)
	if l.baseRevision == 0 || l.changes >= maxChanges || c.Added.Len()+c.Removed.Len() >= h.Len() {
		return []clientv3.Op{putBase(h), deletePrefix(changesOf(l.owner))}, true
	}
	if len(c.Added.Claims) > 0 {
		news := steering.Holdings{Owner: h.Owner, Claims: c.Added.Claims, CommittedAt: h.CommittedAt}
		ops = append(ops, putProto(newClaimsKey(h.Owner.Addr), wire.EncodeHoldings(news)))
	}
	return append(ops, putProto(l.nextKey(), &wire.Change{Removed: wire.EncodeHoldings(c.Removed), Added: wire.EncodeHoldings(c.Added)})), false
}

// getHoldings are two reads, for holdingsIn.
func getHoldings(owner steering.Peer) []clientv3.Op {
	return []clientv3.Op{clientv3.OpGet(baseKey(owner)), getPrefix(changesOf(owner))}
}

func deleteHoldings(owner steering.Peer) []clientv3.Op {
	return []clientv3.Op{clientv3.OpDelete(baseKey(owner)), deletePrefix(changesOf(owner))}
}

// holdingsIn returns the holdings that bases and their changes add up to.
func holdingsIn(bases, changes []*mvccpb.KeyValue, buckets uint32) ([]steering.Holdings, error) {
	logs := map[steering.Peer][]steering.Change{}
	for _, kv := range changes {
		c, err := decodeChange(kv, buckets)
		if err != nil {
			return nil, err
		}
		logs[c.Added.Owner] = append(logs[c.Added.Owner], c)
	}
	all, err := decodeHoldings(bases, basesPrefix, buckets)
	for i, h := range all {
		all[i] = h.After(logs[h.Owner])
	}
	return all, err
}

// logIn returns one owner's holdings, which may be nothing, and how they are stored.
func logIn(owner steering.Peer, base, changes []*mvccpb.KeyValue, buckets uint32) (steering.Holdings, holdingsLog, error) {
	stored, err := holdingsIn(base, changes, buckets)
	if len(stored) == 0 {
		return steering.Holdings{Owner: owner}, holdingsLog{owner: owner}, err
	}
	return stored[0], holdingsLog{owner, base[0].ModRevision, len(changes)}, err
}

func decodeChange(kv *mvccpb.KeyValue, buckets uint32) (steering.Change, error) {
	var in wire.Change
	err := proto.Unmarshal(kv.Value, &in)
	removed, badRemoved := wire.DecodeHoldings(in.GetRemoved(), buckets)
	added, badAdded := wire.DecodeHoldings(in.GetAdded(), buckets)
	if err := cmp.Or(err, badRemoved, badAdded); err != nil {
		return steering.Change{}, fmt.Errorf("%s: %w", kv.Key, err)
	}
	return steering.Change{Removed: removed, Added: added}, nil
}

// decodeHoldings decodes those of kvs that are under prefix.
func decodeHoldings(kvs []*mvccpb.KeyValue, prefix string, buckets uint32) (all []steering.Holdings, _ error) {
	for _, kv := range kvs {
		if !strings.HasPrefix(string(kv.Key), prefix) || len(kv.Value) == 0 {
			continue
		}
		var in wire.Holdings
		err := proto.Unmarshal(kv.Value, &in)
		h, malformed := wire.DecodeHoldings(&in, buckets)
		if err := cmp.Or(err, malformed); err != nil {
			return nil, fmt.Errorf("%s: %w", kv.Key, err)
		}
		all = append(all, h)
	}
	return all, nil
}

// Holdings returns what is stored for owner, which may be nothing.
func (s *Store) Holdings(ctx context.Context, owner steering.Peer, buckets uint32) (steering.Holdings, error) {
	resp, err := s.txn(ctx, nil, getHoldings(owner)...)
	if err != nil {
		return steering.Holdings{}, err
	}
	h, _, err := logIn(owner, results(resp, 0), results(resp, 1), buckets)
	return h, err
}

// Forget deletes the holdings of a dead owner whose every claim has been beaten.
func (s *Store) Forget(ctx context.Context, owner steering.Peer) error {
	_, err := s.txn(ctx, nil, deleteHoldings(owner)...)
	return err
}

// Acknowledge takes the commits that are for target out of a dead owner's holdings.
func (s *Store) Acknowledge(ctx context.Context, owner, target steering.Peer, buckets uint32) error {
	resp, err := s.txn(ctx, nil, getHoldings(owner)...)
	if err != nil {
		return err
	}
	bases := results(resp, 0)
	stored, err := holdingsIn(bases, results(resp, 1), buckets)
	if len(stored) == 0 || err != nil {
		return err
	}
	h := stored[0]
	h.CommittedAt = 0 // the fronts see the new base, and must not take it for a late handoff
	h.Commits = slices.DeleteFunc(h.Commits, func(c steering.Commit) bool { return c.Target == target })
	_, err = s.txn(ctx, []clientv3.Cmp{unchanged(baseKey(owner), bases[0].ModRevision)}, putBase(h), deletePrefix(changesOf(owner)))
	return err
}
