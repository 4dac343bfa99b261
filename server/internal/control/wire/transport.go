package wire

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Where agents and fronts serve. A host may run both.
const (
	Port      = 7400
	FrontPort = 7405
)

const (
	maxMessageSize = 256 << 20 // a snapshot holds both of a socket's queues
	window         = 8 << 20   // fixed, which spares gRPC's pings to estimate one
)

// A Dialer opens a TCP connection to "address:port". Nil means the usual way.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

// Options returns what every gRPC client in the fleet dials with.
func (d Dialer) Options() []grpc.DialOption {
	options := []grpc.DialOption{
		grpc.WithNoProxy(),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}),
	}
	if d != nil {
		options = append(options, grpc.WithContextDialer(d))
	}
	return options
}

// A Pool keeps one connection to each node that it has called.
type Pool struct {
	port    uint16
	options []grpc.DialOption

	mu    sync.Mutex
	conns map[netip.Addr]*grpc.ClientConn
}

// NewPool returns a pool of agents, which calls them as id.
func NewPool(id *pki.Identity, dial Dialer) *Pool { return newPool(id, fleet.GatewayRole, Port, dial) }

// NewFrontPool is NewPool for fronts' daemons.
func NewFrontPool(id *pki.Identity, dial Dialer) *Pool {
	return newPool(id, fleet.FrontRole, FrontPort, dial)
}

func newPool(id *pki.Identity, server fleet.Roles, port uint16, dial Dialer) *Pool {
	return &Pool{port: port, options: append(dial.Options(), Credentials(id, server), introduce()), conns: map[netip.Addr]*grpc.ClientConn{}}
}

// Call runs call on the connection to addr. If that times out, the next call
// dials afresh: TCP would take far longer to notice that a cut has healed.
func (p *Pool) Call(addr netip.Addr, call func(grpc.ClientConnInterface) error) error {
	conn, err := p.conn(addr)
	if err != nil {
		return err
	}
	err = call(conn)
	if status.Code(err) == codes.DeadlineExceeded {
		p.retire(addr, conn)
	}
	return err
}

// Status asks the agent at addr for its status.
func (p *Pool) Status(ctx context.Context, addr netip.Addr) (s *GatewayStatus, err error) {
	for range 2 { // the first try may only discover that the agent has restarted
		err = p.Call(addr, func(c grpc.ClientConnInterface) error {
			s, err = NewAgentClient(c).Status(ctx, &Empty{})
			return err
		})
		if status.Code(err) != codes.Unavailable {
			break
		}
	}
	return s, err
}

// FrontStatus asks the front's daemon at addr for its status.
func (p *Pool) FrontStatus(ctx context.Context, addr netip.Addr) (s *FrontStatus, err error) {
	err = p.Call(addr, func(c grpc.ClientConnInterface) error {
		s, err = NewFrontClient(c).Status(ctx, &Empty{})
		return err
	})
	return s, err
}

func (p *Pool) conn(addr netip.Addr) (*grpc.ClientConn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if conn := p.conns[addr]; conn != nil {
		return conn, nil
	}
	conn, err := grpc.NewClient("passthrough:///"+netip.AddrPortFrom(addr, p.port).String(), p.options...)
	if err == nil {
		p.conns[addr] = conn
	}
	return conn, err
}

func (p *Pool) retire(addr netip.Addr, conn *grpc.ClientConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns[addr] == conn {
		delete(p.conns, addr)
		// Other calls on it may only be slow.
		time.AfterFunc(5*time.Second, func() { conn.Close() })
	}
}

// Close closes every connection.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr, conn := range p.conns {
		conn.Close()
		delete(p.conns, addr)
	}
}
