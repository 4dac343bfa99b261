package embedded

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A guard checks each call that comes through the clients' door, and refuses whatever it cannot judge. etcd sees no certificate,
// so the door dials it from a socket with a name of its own, by which the guard finds that.
type guard struct {
	id       *pki.Identity
	log      *slog.Logger
	members  []netip.Addr
	callers  sync.Map // a socket's name to its *x509.Certificate
	backend  atomic.Pointer[backend]
	refusals rate.Sometimes
	issued   issueDates
	watches  atomic.Int64 // see gather.go

	heeding sync.Mutex
	heeded  store.Stamp // of the members, when the rules were last read
}

// trusts reports whether a caller may do anything. A member has the disk in any case.
func (g *guard) trusts(w store.Writer) bool {
	isMember := func(addr netip.Addr) bool { return slices.Contains(g.members, addr) }
	return w.Roles.HasAny(fleet.OperatorRole) || w.Roles.HasAny(fleet.StoreRole) && slices.ContainsFunc(w.Addrs, isMember)
}

// forNodes are the calls that the others may make. Their writes are checked too.
var forNodes = []string{
	"/etcdserverpb.KV/Range", "/etcdserverpb.KV/Txn", "/etcdserverpb.KV/Put", "/etcdserverpb.Watch/Watch",
	"/etcdserverpb.Lease/LeaseGrant", "/etcdserverpb.Lease/LeaseKeepAlive",
	"/etcdserverpb.Cluster/MemberList", "/etcdserverpb.Maintenance/Status",
}

// local are the other calls that change nothing in the members' logs. They work without a majority.
var local = []string{pb.Maintenance_Defragment_FullMethodName, pb.Maintenance_Hash_FullMethodName, pb.Maintenance_HashKV_FullMethodName}

// dial connects to etcd for the holder of cert, until forget is called.
func (g *guard) dial(addr string, cert *x509.Certificate) (etcd net.Conn, forget func(), err error) {
	own := &net.UnixAddr{Net: "unix", Name: "@relay-door-" + rand.Text()}
	g.callers.Store(own.Name, cert)
	g.issued.note(cert)
	etcd, err = net.DialUnix("unix", own, &net.UnixAddr{Net: "unix", Name: addr})
	return etcd, func() { g.callers.Delete(own.Name) }, err
}

func (g *guard) options() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(g.call), grpc.ChainStreamInterceptor(g.stream),
		grpc.StaticStreamWindowSize(store.Window), grpc.StaticConnWindowSize(store.Window),
	}
}

// A caller has been admitted by the rules of its view.
type caller struct {
	store.Writer
	cert    *x509.Certificate
	leases  leaseOwner
	backend *backend
}

func (g *guard) admit(ctx context.Context, method string) (caller, error) {
	b, now, err := g.heedStore()
	if err != nil {
		return caller{}, unavailable(err)
	}
	from, _ := peer.FromContext(ctx)
	found, _ := g.callers.Load(from.Addr.String())
	cert, known := found.(*x509.Certificate)
	if !known || g.id.Roles(cert) == 0 { // the caller may have a newer certificate for its next
		return caller{}, status.Error(codes.Unavailable, "the door has closed this connection")
	}
	c := caller{Writer: store.Writer{View: now, Roles: g.id.Roles(cert), Addrs: addrsIn(cert)}, cert: cert, backend: b}
	c.Trusted, c.leases = g.trusts(c.Writer), leaseOwner{cert, c.Roles}
	if c.Owns = c.leases.owns; !c.Trusted && !slices.Contains(forNodes, method) {
		return caller{}, g.refuse(cert, g.id.Demand(cert, fleet.OperatorRole))
	}
	return c, nil
}

// unavailable has the caller try again, at another member.
func unavailable(why error) error {
	return status.Error(codes.Unavailable, "the door cannot judge this call: "+why.Error())
}

func (g *guard) refuse(cert *x509.Certificate, why error) error {
	g.refusals.Do(func() { g.log.Warn("refused a request", "from", cert.Subject.CommonName, "error", why) })
	return status.Error(codes.PermissionDenied, why.Error())
}

func (g *guard) call(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	method := info.FullMethod
	if txn, answer := asWrite(request); txn != nil {
		done, err := g.write(ctx, method, txn)
		if err != nil {
			return nil, err
		}
		return answer(done), nil
	}
	c, err := g.admit(ctx, method)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(forNodes, method) && !slices.Contains(local, method) { // it may change the store, and can have no condition
		if err := c.backend.catchUp(ctx); err != nil {
			return nil, err
		} else if _, err := g.admit(ctx, method); err != nil {
			return nil, err
		}
		return handle(ctx, request)
	}
	if grant, ok := request.(*pb.LeaseGrantRequest); ok && !c.Trusted {
		if err := c.leases.name(grant); err != nil {
			return nil, g.refuse(c.cert, err)
		}
	}
	answer, err := handle(ctx, request)
	if err == nil { // a read waits for a member that lags, which may bring the caller's revocation
		_, err = g.admit(ctx, method)
	}
	return answer, err
}

func (g *guard) stream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	c, err := g.admit(stream.Context(), info.FullMethod)
	if err != nil {
		return err
	}
	stream = guardedAnswers{stream, g, info.FullMethod}
	if info.FullMethod == pb.Lease_LeaseKeepAlive_FullMethodName && !c.Trusted {
		stream = ownRenewals{stream, c.leases}
	} else if info.FullMethod == pb.Watch_Watch_FullMethodName {
		gathering := &gatherer{ServerStream: stream, watches: &g.watches}
		defer gathering.end()
		stream = gathering
	}
	return handle(server, stream)
}

// guardedAnswers ends a stream as soon as its certificate is revoked. The door hangs up too, but a moment later, and
// a new key may come in that moment. Every daemon watches, so a watch's other events are not checked.
type guardedAnswers struct {
	grpc.ServerStream
	guard  *guard
	method string
}

func (s guardedAnswers) SendMsg(m any) error {
	watched, isWatch := m.(*pb.WatchResponse)
	for due := !isWatch || store.TellsKeys(watched.Events); due; runtime.Gosched() {
		c, err := s.guard.admit(s.Context(), s.method)
		if err != nil {
			return err
		}
		due = c.Revision < watched.GetHeader().GetRevision() // etcd tells its watchers just before its readers
	}
	return s.ServerStream.SendMsg(m)
}

func addrsIn(cert *x509.Certificate) (addrs []netip.Addr) {
	for _, ip := range cert.IPAddresses {
		addr, _ := netip.AddrFromSlice(ip)
		addrs = append(addrs, addr.Unmap())
	}
	return addrs
}
