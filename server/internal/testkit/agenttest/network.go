package agenttest

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc/test/bufconn"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

var storeAddr = netip.MustParseAddr(storetest.Endpoint)

// A network joins the gateways by pipes in memory.
type network struct {
	dialStore wire.Dialer

	mu        sync.Mutex
	listeners map[netip.Addr]*bufconn.Listener
	conns     map[pair][]net.Conn
	isCut     map[pair]bool

	fromStore atomic.Int64 // bytes, to the gateways
}

type countedConn struct {
	net.Conn
	read *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

// SentByStore returns how many bytes the gateways have read from it.
func (f *Fleet) SentByStore() int64 { return f.network.fromStore.Load() }

type pair struct{ low, high netip.Addr }

func pairOf(a, b netip.Addr) pair {
	if b.Less(a) {
		return pair{b, a}
	}
	return pair{a, b}
}

func newNetwork(dialStore wire.Dialer) *network {
	return &network{dialStore: dialStore, listeners: map[netip.Addr]*bufconn.Listener{}, conns: map[pair][]net.Conn{}, isCut: map[pair]bool{}}
}

func (n *network) listen(addr netip.Addr) net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners[addr] = bufconn.Listen(1 << 16)
	return n.listeners[addr]
}

func (n *network) dialer(from netip.Addr) wire.Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		to := netip.MustParseAddrPort(addr)
		conn, err := n.dial(ctx, to)
		if err != nil {
			return nil, err
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		p := pairOf(from, to.Addr())
		if n.isCut[p] {
			return nil, errors.Join(syscall.EHOSTUNREACH, conn.Close())
		}
		if n.conns[p] = append(n.conns[p], conn); from.IsValid() && to.Addr() == storeAddr {
			return countedConn{conn, &n.fromStore}, nil
		}
		return conn, nil
	}
}

func (n *network) dial(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	if to.Addr() == storeAddr {
		return n.dialStore(ctx, to.String())
	}
	n.mu.Lock()
	ln := n.listeners[to.Addr()]
	n.mu.Unlock()
	if ln == nil {
		return nil, syscall.ECONNREFUSED
	}
	return ln.DialContext(ctx)
}

func (n *network) cut(a, b netip.Addr) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := pairOf(a, b)
	for _, conn := range n.conns[p] {
		_ = conn.Close()
	}
	n.isCut[p], n.conns[p] = true, nil
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.isCut, p)
	}
}
