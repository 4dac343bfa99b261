package store

import (
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Any node may plan a failover. So it may deal inherited claims to a living gateway, and do as it likes with a dead one's holdings.

// ownerIn takes a key under basesPrefix or changesPrefix.
func ownerIn(c write) (steering.Peer, error) {
	parts := strings.SplitN(c.name, "/", 3)
	return baseOwner([]byte(strings.Join(parts[:min(len(parts), 2)], "/")))
}

func (w Writer) owns(owner steering.Peer) bool {
	return w.Roles.HasAny(fleet.GatewayRole) && w.has(owner.Addr)
}

func (w Writer) mayEditBase(c write) bool {
	owner, err := ownerIn(c)
	if err != nil || c.key != baseKey(owner) {
		return false
	} else if c.delete {
		return w.owns(owner) || !w.lives(owner)
	}
	after, ok := decodeAny(c.value)
	if !ok || after.Owner != owner || w.owns(owner) {
		return ok && after.Owner == owner
	}
	var base []*mvccpb.KeyValue
	if kv := w.get(c.key); kv != nil {
		base = append(base, kv)
	}
	before, _, err := logIn(owner, base, w.under(changesOf(owner)), anyBuckets)
	return err == nil && onlyInherits(after.Since(before)) || !w.lives(owner)
}

func (w Writer) mayEditChanges(c write) bool {
	owner, err := ownerIn(c)
	if err != nil || !strings.HasPrefix(c.key, changesOf(owner)) {
		return false
	} else if c.delete {
		return w.owns(owner) || c.key == changesOf(owner) && slices.Contains(c.beside, baseKey(owner)) || !w.lives(owner)
	}
	change, err := decodeChange(&mvccpb.KeyValue{Key: []byte(c.key), Value: c.value}, anyBuckets)
	return err == nil && change.Added.Owner == owner && (w.owns(owner) || onlyInherits(change) && w.get(c.key) == nil)
}

func (w Writer) mayEditNewClaims(c write) bool {
	if !w.isAtAddr(c) || c.delete {
		return w.isAtAddr(c)
	}
	h, ok := decodeAny(c.value)
	return ok && w.has(h.Owner.Addr)
}

func decodeAny(value []byte) (steering.Holdings, bool) {
	var in wire.Holdings
	err := proto.Unmarshal(value, &in)
	h, malformed := wire.DecodeHoldings(&in, anyBuckets)
	return h, err == nil && malformed == nil
}

func onlyInherits(c steering.Change) bool {
	return c.Added.Len() == len(c.Added.Inherited) && c.Removed.Len() == len(c.Removed.Inherited)
}

// lives reads every gateway's record, so it is asked last.
func (w Writer) lives(owner steering.Peer) bool {
	members := w.members(gatewaysPrefix)
	g, known := members.At(owner.Addr)
	if known {
		w.get(gatewaysPrefix + g.Name)
	}
	return known && !members.IsDead(owner)
}
