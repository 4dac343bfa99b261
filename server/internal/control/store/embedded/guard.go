package embedded

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A guard checks each call that comes through the clients' door. etcd sees no certificate,
// so the door dials it from a socket with a name of its own, by which the guard finds that.
type guard struct {
	id       *pki.Identity
	log      *slog.Logger
	members  []netip.Addr
	callers  sync.Map // a socket's name to its *x509.Certificate
	server   atomic.Pointer[etcdserver.EtcdServer]
	refusals rate.Sometimes
	watches  atomic.Int64 // see gather.go

	heeding sync.Mutex
	heeded  store.Stamp // of the members, when the rules were last read
}

// isTrusted reports whether a caller may do anything. A member has the disk in any case.
func (g *guard) isTrusted(cert *x509.Certificate) bool {
	roles := g.id.Roles(cert)
	isMember := func(addr netip.Addr) bool { return slices.Contains(g.members, addr) }
	return roles.HasAny(fleet.OperatorRole) || roles.HasAny(fleet.StoreRole) && slices.ContainsFunc(addrsIn(cert), isMember)
}

// forNodes are the calls that the others may make. Their writes are checked too.
var forNodes = []string{
	"/etcdserverpb.KV/Range", "/etcdserverpb.KV/Txn", "/etcdserverpb.KV/Put", "/etcdserverpb.Watch/Watch",
	"/etcdserverpb.Lease/LeaseGrant", "/etcdserverpb.Lease/LeaseKeepAlive",
	"/etcdserverpb.Cluster/MemberList", "/etcdserverpb.Maintenance/Status",
}

// longestLease, in seconds, keeps a sign of life from outlasting the certificate that gave it.
const longestLease = 60

// dial connects to etcd for the holder of cert, until forget is called.
func (g *guard) dial(addr string, cert *x509.Certificate) (etcd net.Conn, forget func(), err error) {
	own := &net.UnixAddr{Net: "unix", Name: "@relay-door-" + rand.Text()}
	g.callers.Store(own.Name, cert)
	etcd, err = net.DialUnix("unix", own, &net.UnixAddr{Net: "unix", Name: addr})
	return etcd, func() { g.callers.Delete(own.Name) }, err
}

func (g *guard) options() []grpc.ServerOption {
	stream := func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if _, err := g.admit(stream.Context(), info.FullMethod); err != nil {
			return err
		}
		if info.FullMethod != pb.Watch_Watch_FullMethodName {
			return handle(server, stream)
		}
		gathering := &gatherer{ServerStream: stream, watches: &g.watches}
		defer gathering.end()
		return handle(server, gathering)
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(g.call), grpc.ChainStreamInterceptor(stream),
		grpc.StaticStreamWindowSize(store.Window), grpc.StaticConnWindowSize(store.Window),
	}
}

// admit returns the caller's certificate, if its writes must be checked.
func (g *guard) admit(ctx context.Context, method string) (*x509.Certificate, error) {
	g.heedStore(ctx)
	from, _ := peer.FromContext(ctx)
	found, known := g.callers.Load(from.Addr.String())
	if !known || g.id.Roles(found.(*x509.Certificate)) == 0 { // the caller may have a newer certificate for its next
		return nil, status.Error(codes.Unavailable, "the door has closed this connection")
	}
	cert, allowed := found.(*x509.Certificate), fleet.OperatorRole
	if g.isTrusted(cert) {
		return nil, nil
	} else if slices.Contains(forNodes, method) {
		allowed = fleet.AllRoles
	}
	if err := g.id.Demand(cert, allowed); err != nil {
		return nil, g.refuse(cert, err)
	}
	return cert, nil
}

func (g *guard) refuse(cert *x509.Certificate, why error) error {
	g.refusals.Do(func() { g.log.Warn("refused a request", "from", cert.Subject.CommonName, "error", why) })
	return status.Error(codes.PermissionDenied, why.Error())
}

// linearizable is a read that waits until the member has applied all that was committed before it.
var linearizable = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte{0}}}}}

func (g *guard) call(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	cert, err := g.admit(ctx, info.FullMethod)
	if err != nil {
		return nil, err
	}
	if grant, ok := request.(*pb.LeaseGrantRequest); ok && cert != nil && grant.TTL > longestLease {
		return nil, g.refuse(cert, fmt.Errorf("a node's lease lasts at most %d s", longestLease))
	}
	txn, isTxn := request.(*pb.TxnRequest)
	if put, ok := request.(*pb.PutRequest); ok {
		txn = &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
	}
	if cert == nil || txn == nil {
		return handle(ctx, request)
	}
	server := g.server.Load()
	if server == nil {
		return nil, status.Error(codes.Unavailable, "the member is starting")
	}
	now := view{ctx: ctx, server: server}
	w := store.Writer{Roles: g.id.Roles(cert), Addrs: addrsIn(cert), Read: now.read}
	// Until the fleet is raised, a daemon may be too old to tell a refusal from a fault.
	if (w.Check(txn.Success, txn.Failure) == nil || !g.id.Rules().NeedRoles) && now.err == nil {
		return handle(ctx, request)
	}

	// This member may lag, or the caller may, and then its own conditions fail. Neither is a reason to refuse.
	trial := &pb.TxnRequest{Compare: txn.Compare, Success: linearizable, Failure: txn.Failure}
	if err := w.Check(nil, txn.Failure); err != nil {
		return nil, g.refuse(cert, err)
	}
	tried, err := try(ctx, trial, isTxn, server, handle)
	if err != nil || !tried.Succeeded {
		return tried, err
	}
	now = view{ctx: ctx, server: server, revision: tried.Header.Revision}
	why := w.Check(txn.Success, nil)
	if why != nil && store.Discards(txn.Success) {
		why = now.second(w)
	}
	if now.err != nil {
		return nil, status.Error(codes.Unavailable, now.err.Error())
	} else if why != nil {
		return nil, g.refuse(cert, why)
	}
	return handle(ctx, request)
}

// try uses the call's own handler if it can, since the caller may get the answer.
func try(ctx context.Context, trial *pb.TxnRequest, isTxn bool, server *etcdserver.EtcdServer, handle grpc.UnaryHandler) (*pb.TxnResponse, error) {
	if !isTxn {
		return server.Txn(ctx, trial)
	}
	answer, err := handle(ctx, trial)
	tried, _ := answer.(*pb.TxnResponse)
	return tried, err
}

func addrsIn(cert *x509.Certificate) (addrs []netip.Addr) {
	for _, ip := range cert.IPAddresses {
		addr, _ := netip.AddrFromSlice(ip)
		addrs = append(addrs, addr.Unmap())
	}
	return addrs
}

// A view reads the member's own copy.
type view struct {
	ctx      context.Context
	server   *etcdserver.EtcdServer
	revision int64 // zero is the latest
	err      error // after which no reading counts
}

func (v *view) read(key, end string) []*mvccpb.KeyValue {
	var until []byte
	if end != "" {
		until = []byte(end)
	}
	type outcome struct {
		found *mvcc.RangeResult
		err   error
	}
	// A server that has been removed stops by itself, and a read of its closed database would panic. It waits for what is attached.
	done, ctx, kv, at := make(chan outcome, 1), v.ctx, v.server.KV(), mvcc.RangeOptions{Rev: v.revision}
	v.server.GoAttach(func() {
		found, err := kv.Range(ctx, []byte(key), until, at)
		done <- outcome{found, err}
	})
	select {
	case <-v.server.StoppingNotify():
		v.err = errors.New("the member is stopping")
	case o := <-done:
		if o.err == nil {
			return o.found.KVs
		}
		v.err = o.err
	}
	return nil
}

// second notes w's doubt before it looks for another, so that of two which come at once, one finds the other.
func (v *view) second(w store.Writer) error {
	if doubt := w.Doubt(); doubt != nil {
		if _, err := v.server.Put(v.ctx, doubt); err != nil {
			v.err = err
		}
	}
	if v.revision = 0; w.Seconded() {
		return nil
	}
	return store.ErrUnseconded
}
