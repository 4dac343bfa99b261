package embedded

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

const members = "/relay/steering/members/"

var eachRole = []fleet.Roles{fleet.OperatorRole, fleet.GatewayRole, fleet.FrontRole, fleet.StoreRole}

// A doorway is a guard before a real etcd, whose reads can fail or lag.
type doorway struct {
	*guard
	t         *testing.T
	server    *etcdserver.EtcdServer
	authority *pki.Authority
	hosts     int

	stuckAt       int64 // until the member is made to catch up, or applies a write
	reads, failAt int   // the read of that number fails
}

func openDoorway(t *testing.T) *doorway {
	t.Chdir(t.TempDir())
	addr := netip.MustParseAddr("127.0.0.1")
	cfg := Config{Name: "a", Addr: addr, DataDir: t.TempDir(), Members: map[string]netip.Addr{"a": addr}}.etcd()
	cfg.UnsafeNoFsync, cfg.TickMs, cfg.ElectionMs = true, 10, 100
	etcd, err := embed.StartEtcd(cfg)
	succeed(t, err)
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	d := &doorway{t: t, server: etcd.Server, guard: &guard{log: slog.New(slog.DiscardHandler)}}
	d.authority, err = pki.NewAuthority()
	succeed(t, err)
	d.id = d.issue(fleet.StoreRole, addr)
	sound := backendOf(etcd.Server)
	d.backend.Store(&backend{
		read: func(key, end []byte, revision int64) (*mvcc.RangeResult, error) {
			if d.reads++; d.reads == d.failAt {
				return nil, errors.New("the read failed")
			}
			found, err := sound.read(key, end, cmp.Or(revision, d.stuckAt))
			if err == nil {
				found.Rev = cmp.Or(d.stuckAt, found.Rev)
			}
			return found, err
		},
		catchUp: func(ctx context.Context) error { d.stuckAt = 0; return sound.catchUp(ctx) },
		txn: func(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
			d.stuckAt = 0
			return sound.txn(context.WithoutCancel(ctx), r) // as raft may take a write whose caller has given up
		},
	})
	d.set("/relay/generation", "first")
	d.set(members+"versions/4.1", "")
	return d
}

func (d *doorway) issue(roles fleet.Roles, addr netip.Addr) *pki.Identity {
	dir := d.t.TempDir()
	succeed(d.t, d.authority.IssueFor(pki.Lifetime, roles, dir, "host", addr))
	id, err := pki.Load(dir)
	succeed(d.t, err)
	return id
}

// set writes as another member's door would have.
func (d *doorway) set(key, value string) {
	_, err := d.server.Txn(d.t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{put(key, value), put(members+"stamp", fmt.Sprint(d.server.KV().Rev()))}})
	succeed(d.t, err)
}

func (d *doorway) has(key string) bool {
	got, err := d.server.Range(d.t.Context(), &pb.RangeRequest{Key: []byte(key)})
	succeed(d.t, err)
	return got.Count > 0
}

func (d *doorway) lag() { d.stuckAt = d.server.KV().Rev() }

func put(key, value string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}
}

// A visitor has a certificate for an address of its own, which is a member's.
type visitor struct {
	*doorway
	ctx  context.Context
	addr netip.Addr
}

func (d *doorway) visitor(roles fleet.Roles) visitor {
	d.hosts++
	addr := netip.AddrFrom4([4]byte{10, 0, byte(d.hosts >> 8), byte(d.hosts)})
	d.members = append(d.members, addr)
	d.callers.Store(addr.String(), d.issue(roles, addr).Certificate())
	return visitor{d, peer.NewContext(d.t.Context(), &peer.Peer{Addr: &net.UnixAddr{Name: addr.String()}}), addr}
}

func (v visitor) revoke(roles fleet.Roles) {
	v.set(fmt.Sprintf("%srevoked/%v@%d@%012d", members, v.addr, roles, time.Now().Unix()), "{}")
}

func (v visitor) send(ops ...*pb.RequestOp) error {
	_, err := v.call(v.ctx, &pb.TxnRequest{Success: ops}, &grpc.UnaryServerInfo{FullMethod: pb.KV_Txn_FullMethodName}, nil)
	return err
}

type fakeStream struct {
	grpc.ServerStream
	ctx     context.Context
	renewal int64
}

func (s fakeStream) Context() context.Context { return s.ctx }
func (s fakeStream) SendMsg(any) error        { return nil }
func (s fakeStream) RecvMsg(m any) error      { m.(*pb.LeaseKeepAliveRequest).ID = s.renewal; return nil }

// try makes one call. It changed something if it wrote the fleet's settings, or reached etcd by a call that is not known to be harmless.
func (v visitor) try(method string, streams bool) (changed bool, err error) {
	const setting, kept = members + "balancing", members + "kept"
	if streams {
		return false, v.stream(nil, fakeStream{ctx: v.ctx}, &grpc.StreamServerInfo{FullMethod: method}, func(_ any, s grpc.ServerStream) error {
			v.stuckAt = 0
			return s.SendMsg(&pb.WatchResponse{Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{Key: []byte(members + "keys/2")}}}})
		})
	}
	untrue := []*pb.Compare{{Key: []byte("/relay/never"), TargetUnion: &pb.Compare_Version{Version: 1}}}
	request := map[string]any{
		pb.KV_Put_FullMethodName:         put(setting, "on").GetRequestPut(),
		pb.KV_DeleteRange_FullMethodName: &pb.DeleteRangeRequest{Key: []byte(kept)},
		pb.KV_Txn_FullMethodName:         &pb.TxnRequest{Compare: untrue, Failure: []*pb.RequestOp{put(setting, "on")}},
	}[method]
	v.set(kept, "")
	_, err = v.call(v.ctx, request, &grpc.UnaryServerInfo{FullMethod: method}, func(context.Context, any) (any, error) {
		v.stuckAt, changed = 0, !slices.Contains(forNodes, method) && !slices.Contains(local, method)
		return nil, nil
	})
	changed = changed || v.has(setting) || !v.has(kept)
	_, undone := v.server.DeleteRange(v.t.Context(), &pb.DeleteRangeRequest{Key: []byte(setting)})
	succeed(v.t, undone)
	return changed, err
}

func TestEveryCallUnderEveryRole(t *testing.T) {
	d, streams := openDoorway(t), map[string]bool{}
	for _, s := range []grpc.ServiceDesc{pb.KV_ServiceDesc, pb.Watch_ServiceDesc, pb.Lease_ServiceDesc, pb.Cluster_ServiceDesc, pb.Maintenance_ServiceDesc, pb.Auth_ServiceDesc} {
		for _, m := range s.Methods {
			streams["/"+s.ServiceName+"/"+m.MethodName] = false
		}
		for _, m := range s.Streams {
			streams["/"+s.ServiceName+"/"+m.StreamName] = true
		}
	}
	harmless := []string{pb.KV_Range_FullMethodName, pb.Watch_Watch_FullMethodName, pb.Lease_LeaseGrant_FullMethodName,
		pb.Lease_LeaseKeepAlive_FullMethodName, pb.Cluster_MemberList_FullMethodName, pb.Maintenance_Status_FullMethodName}
	for method, streams := range streams {
		for _, role := range eachRole {
			v, trusted := d.visitor(role), role.HasAny(fleet.OperatorRole|fleet.StoreRole)
			if changed, err := v.try(method, streams); (err == nil) != (trusted || slices.Contains(harmless, method)) || changed && !trusted {
				t.Errorf("%s by a %v: changed %t, %v", method, role, changed, err)
			}

			for d.failAt = 1; ; d.failAt++ {
				d.reads = 0
				changed, err := v.try(method, streams)
				if d.reads < d.failAt {
					break
				} else if status.Code(err) != codes.Unavailable || changed {
					t.Errorf("%s by a %v, when read %d fails: changed %t, %v", method, role, d.failAt, changed, err)
				}
			}
			d.failAt = 0

			late, cancel := context.WithCancel(v.ctx)
			cancel()
			if changed, _ := (visitor{d, late, v.addr}).try(method, streams); changed && !trusted {
				t.Errorf("%s by a %v, whose deadline is over, changed the store", method, role)
			}

			d.lag()
			v.revoke(fleet.AllRoles)
			if changed, err := v.try(method, streams); err == nil || changed {
				t.Errorf("%s by a %v that was revoked, at a member that lags: changed %t, %v", method, role, changed, err)
			}
			d.stuckAt = 0
		}
	}
}

func gatewayRecord(addr netip.Addr, life fleet.Life) string {
	return fmt.Sprintf(`{"Name":"gw","Addr":"%v","Incarnation":7,"Mode":"serving","Life":%q}`, addr, life)
}

func TestAWriteIsJudgedByWhatTheStoreHasWhenItLands(t *testing.T) {
	d := openDoorway(t)
	front, other := d.visitor(fleet.FrontRole), netip.MustParseAddr("10.9.9.9")

	d.set(members+"gateways/gw", gatewayRecord(other, fleet.Alive))
	d.lag()
	d.set(members+"gateways/gw", gatewayRecord(other, fleet.Dead))
	if err := front.send(put(members+"gateways/gw", gatewayRecord(other, fleet.Alive))); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a front revived a gateway at a member that had missed its death: %v", err)
	}

	d.lag()
	d.set(members+"stage", string(fleet.Restoring))
	if err := front.send(put(members+"rolling", "lost")); err != nil {
		t.Errorf("a member that had missed a loss refused a memory: %v", err)
	}

	d.lag()
	_, err := d.server.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte(members + "stage")})
	succeed(t, err)
	if err := front.send(put(members+"balancing", "on")); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a member that had missed the end of a restoration believed a front: %v", err)
	}
}

func TestADamagedRecordOpensNoDoor(t *testing.T) {
	d := openDoorway(t)
	front, revoked := d.visitor(fleet.FrontRole), d.visitor(fleet.OperatorRole)
	d.set(members+"fronts/other", "{")
	if front.send(put("/relay/fronts/progress/other", "{}")) == nil {
		t.Error("a front answered a barrier for another, whose record is damaged")
	}
	d.set(members+"revoked/0", "{")
	revoked.revoke(fleet.AllRoles)
	if revoked.send(put(members+"balancing", "on")) == nil {
		t.Error("a damaged revocation hid another")
	}
}

func TestAHostDoesNotJoinInARoleThatItHasLost(t *testing.T) {
	d := openDoorway(t)
	for role, key := range map[fleet.Roles]string{fleet.GatewayRole: members + "gateways/gw", fleet.FrontRole: members + "fronts/gw"} {
		for _, kept := range slices.DeleteFunc(slices.Clone(eachRole), role.HasAny) {
			d.set(members+"stage", string(fleet.Restoring)) // when even a node may write anything else
			v := d.visitor(role | kept)
			v.revoke(role)
			if err := v.send(put(key, gatewayRecord(v.addr, fleet.Alive))); status.Code(err) != codes.PermissionDenied {
				t.Errorf("a former %v joined by its role %v: %v", role, kept, err)
			}
			succeed(t, v.send(put(members+"called", "")))
		}
	}
}

func TestALeaseServesOnlyTheCertificateThatTookIt(t *testing.T) {
	d := openDoorway(t)
	owner, other := d.visitor(fleet.GatewayRole|fleet.FrontRole), d.visitor(fleet.GatewayRole)
	grant := func(v visitor, r *pb.LeaseGrantRequest) (int64, error) {
		_, err := v.call(v.ctx, r, &grpc.UnaryServerInfo{FullMethod: pb.Lease_LeaseGrant_FullMethodName}, func(ctx context.Context, _ any) (any, error) { return d.server.LeaseGrant(ctx, r) })
		return r.ID, err
	}
	lease, err := grant(owner, &pb.LeaseGrantRequest{TTL: longestLease})
	succeed(t, err)
	sign := put("/relay/present/gw", "")
	sign.GetRequestPut().Lease = lease
	renews := func(v visitor) bool {
		var r pb.LeaseKeepAliveRequest
		succeed(t, v.stream(nil, fakeStream{ctx: v.ctx, renewal: lease}, &grpc.StreamServerInfo{FullMethod: pb.Lease_LeaseKeepAlive_FullMethodName},
			func(_ any, s grpc.ServerStream) error { return s.RecvMsg(&r) }))
		return r.ID == lease
	}
	if _, err := grant(other, &pb.LeaseGrantRequest{TTL: 1, ID: lease + 1}); err == nil || other.send(sign) == nil || renews(other) {
		t.Error("another certificate could take, use or renew such a lease")
	}
	if err := owner.send(sign); err != nil || !renews(owner) {
		t.Errorf("its owner could not use or renew it: %v", err)
	}
	if owner.revoke(fleet.GatewayRole); renews(owner) {
		t.Error("the role that was left kept up a sign of the one that was revoked")
	}
}

func TestAGatewayMayBringRevocationsOnlyToAFleetThatItIsFounding(t *testing.T) {
	d := openDoorway(t)
	v, revocation := d.visitor(fleet.GatewayRole), put(members+"revoked/alice@1@000000000001", "{}")
	joined := gatewayRecord(v.addr, fleet.Alive)
	named := strings.Replace(joined, `"Incarnation":7`, fmt.Sprint(`"Incarnation":`, fleet.NeverBooted), 1)
	d.set(members+"gateways/gw", named)
	succeed(t, v.send(revocation))
	succeed(t, v.send(put(members+"gateways/gw", joined)))
	if v.send(put(members+"gateways/gw", named)) == nil || v.send(revocation) == nil {
		t.Error("it could revoke after it had joined")
	}
}
