package store

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var (
	living = fleet.Gateway{Name: "gw1", Peer: steering.Peer{Addr: netip.MustParseAddr("10.0.0.1"), Incarnation: 5}, Mode: fleet.Serving, Life: fleet.Alive}
	buried = fleet.Gateway{Name: "gw2", Peer: steering.Peer{Addr: netip.MustParseAddr("10.0.0.2"), Incarnation: 6}, Mode: fleet.Serving, Life: fleet.Dead}
)

func holdingsWith(owner steering.Peer, claims, inherited int) steering.Holdings {
	h := steering.Holdings{Owner: owner}
	for b := range claims + inherited {
		if c := (steering.Claim{Bucket: steering.Bucket(b), Epoch: 1}); b < claims {
			h.Claims = append(h.Claims, c)
		} else {
			h.Inherited = append(h.Inherited, c)
		}
	}
	return h
}

// writerAt is at a store that has those two gateways, and whatever more puts.
func writerAt(addr netip.Addr, roles fleet.Roles, more ...clientv3.Op) Writer {
	contents := append(more, putNewGeneration(), putJSON(gatewaysPrefix+living.Name, living), putJSON(gatewaysPrefix+buried.Name, buried),
		putBase(holdingsWith(living.Peer, 8, 0)), putBase(holdingsWith(buried.Peer, 8, 0)))
	return Writer{Roles: roles, Addrs: []netip.Addr{addr}, View: &View{Read: func(from, end string) (kvs []*mvccpb.KeyValue, _ error) {
		for _, op := range contents {
			if key := string(op.KeyBytes()); key == from || key > from && key < end {
				kvs = append(kvs, &mvccpb.KeyValue{Key: op.KeyBytes(), Value: op.ValueBytes()})
			}
		}
		return kvs, nil
	}}}
}

func asSent(ops ...clientv3.Op) (sent []*pb.RequestOp) {
	for _, op := range stamped(slices.Clip(ops)) {
		if op.IsPut() {
			sent = append(sent, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: op.KeyBytes(), Value: op.ValueBytes()}}})
		} else {
			sent = append(sent, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: op.KeyBytes(), RangeEnd: op.RangeBytes()}}})
		}
	}
	return sent
}

func TestWhatANodeMayWriteOfAnother(t *testing.T) {
	change := func(changes, claims, inherited int) []clientv3.Op {
		ops, _ := holdingsLog{living.Peer, 1, changes}.write(holdingsWith(living.Peer, 8, 0), holdingsWith(living.Peer, claims, inherited))
		return ops
	}
	record := func(g fleet.Gateway, edit func(*fleet.Gateway)) []clientv3.Op {
		edit(&g)
		return []clientv3.Op{putJSON(gatewaysPrefix+g.Name, g)}
	}
	for name, c := range map[string]struct {
		ops []clientv3.Op
		may fleet.Roles
	}{
		"a share":                {change(0, 8, 2), nodes},
		"a share, in a new base": {change(maxChanges, 8, 2), nodes},
		"more claims":            {change(0, 9, 0), 0},
		"fewer, in a new base":   {change(maxChanges, 7, 2), 0},
		"the end of its log":     {[]clientv3.Op{deletePrefix(changesOf(living.Peer))}, 0},
		"a living one's end":     {deleteHoldings(living.Peer), 0},
		"a dead one's end":       {deleteHoldings(buried.Peer), nodes},
		"a bypass":               {record(living, func(g *fleet.Gateway) { g.Returning, g.Bypassed = true, 9 }), nodes},
		"a verdict":              {record(living, func(g *fleet.Gateway) { g.Life = fleet.Dying }), fleet.FrontRole},
		"a revival":              {record(buried, func(g *fleet.Gateway) { g.Life = fleet.Alive }), 0},
		"a sign with no lease":   {[]clientv3.Op{clientv3.OpPut(presentPrefix+living.Name, "")}, 0},
		"a revocation":           {putRevoked(fleet.Revocation{Holder: "alice", Roles: fleet.AllRoles}), 0},
	} {
		for _, role := range []fleet.Roles{fleet.GatewayRole, fleet.FrontRole} {
			other := netip.MustParseAddr("10.0.0.9")
			if err := writerAt(other, role).Check(asSent(c.ops...)); (err == nil) != c.may.HasAny(role) {
				t.Errorf("%s, by a %v: %v", name, role, err)
			}
			if err := writerAt(other, role, clientv3.OpPut(stageKey, string(fleet.Restoring))).Check(asSent(c.ops...)); err != nil {
				t.Errorf("%s, by a %v, in a restoration: %v", name, role, err)
			}
		}
	}
}

func BenchmarkTheDoorChecksAHandoffsWrite(b *testing.B) {
	for name, changes := range map[string]int{"change": 0, "base": maxChanges} {
		ops, _ := holdingsLog{living.Peer, 1, changes}.write(holdingsWith(living.Peer, 2000, 0), holdingsWith(living.Peer, 2048, 0))
		w, sent := writerAt(living.Addr, fleet.GatewayRole), asSent(ops...)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := w.Check(sent); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestANodeMayWriteNoRecordThatFailsItsChecksum(t *testing.T) {
	w, put := writerAt(living.Addr, fleet.GatewayRole), putJSON(gatewaysPrefix+living.Name, living)
	forged := clientv3.OpPut(string(put.KeyBytes()), strings.Replace(string(put.ValueBytes()), "serving", "drained", 1))
	if sound, unsound := w.Check(asSent(put)), w.Check(asSent(forged)); sound != nil || unsound == nil {
		t.Errorf("the door says %v of its own record, and %v of one that no reader would take", sound, unsound)
	}
}
