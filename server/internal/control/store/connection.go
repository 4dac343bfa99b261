package store

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// requestTimeout is short, because the next try goes to another member.
const requestTimeout = 2 * time.Second

// MaxRequestSize has room for one gateway to hold, and intend to move, 2^20 buckets.
const MaxRequestSize = 16 << 20

// Window is that of gRPC's flow control, at both ends. Unless it is fixed, each end follows each small message with a ping to measure the path.
const Window = 4 << 20

// ErrUnreachable says that no member which is part of a majority answered.
var ErrUnreachable = errors.New("the store did not answer")

// ErrFull is an ErrUnreachable for writes alone.
var ErrFull error = causedError{ErrUnreachable, "the store is out of space, and takes no writes. 'relay store' clears that once it has room; " +
	"with your own etcd, compact and defragment it, and run 'etcdctl alarm disarm'"}

// A connection uses one member until that fails it, and then whichever of the fleet's store
// answers first. etcd's own client takes them in turn, the paused and the cut off too.
type connection struct {
	id       *pki.Identity
	members  []*clientv3.Client
	web      *http.Client  // for what a member serves beside gRPC
	cluster  atomic.Uint64 // the one that most of them are known to be in
	choosing chan struct{} // held by the one request that is asking them all
	trusted  atomic.Pointer[clientv3.Client]
	latest   atomic.Pointer[mark]       // that any answer has shown
	doubted  atomic.Pointer[Generation] // it has gone back in time, and the door has yet to discard it
	rotten   atomic.Pointer[string]     // the key of the last record that did not match its checksum
	listed   atomic.Pointer[listing]
	inquired atomic.Pointer[inquiry]
	answered atomic.Pointer[time.Time]
	writes   atomic.Pointer[error] // the outcome of the last trial

	refusesHalf atomic.Bool
}

var wellFormed = regexp.MustCompile(`^([\w.-]+|\[[[:xdigit:]:.]+(%.+)?\]):\d{1,5}$`)

// Connect returns at once; requests wait for the connection. Each endpoint is
// a host, with or without a port.
func Connect(endpoints []string, id *pki.Identity, dial wire.Dialer) (*Store, error) {
	c := &connection{id: id, choosing: make(chan struct{}, 1), web: webClient(id, dial)}
	c.latest.Store(&mark{})
	for _, endpoint := range endpoints {
		if !wellFormed.MatchString(HostPort(endpoint)) { // or it would seem to be a member that is down
			return nil, errors.Join(fmt.Errorf("the store %q is not a host, or host:port", endpoint), c.Close())
		}
		member, err := Dial(endpoint, id, dial)
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.members = append(c.members, member)
	}
	return &Store{connection: c}, nil
}

// HostPort gives an endpoint the usual port, unless it has one.
func HostPort(endpoint string) string {
	if _, _, err := net.SplitHostPort(endpoint); err == nil {
		return endpoint
	}
	return net.JoinHostPort(endpoint, strconv.Itoa(ClientPort))
}

// Dial returns a bare client of one member.
func Dial(endpoint string, id *pki.Identity, dial wire.Dialer) (*clientv3.Client, error) {
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{"https://" + HostPort(endpoint)},
		DialOptions: append(dial.Options(), wire.Credentials(id, fleet.StoreRole), grpc.WithChainUnaryInterceptor(noteCause),
			grpc.WithStaticStreamWindowSize(Window), grpc.WithStaticConnWindowSize(Window)),
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: requestTimeout,
		MaxCallSendMsgSize:   MaxRequestSize,
		Logger:               zap.NewNop(),
	})
	if err != nil {
		return nil, fmt.Errorf("connect to the store: %w", err)
	}
	return client, nil
}

// Close ends the connection.
func (c *connection) Close() (err error) {
	for _, member := range c.members {
		err = errors.Join(err, member.Close())
	}
	return err
}

// request makes one request of a member that is likely to answer.
func (c *connection) request(ctx context.Context, ask func(context.Context, *clientv3.Client) error) error {
	member, err := c.member(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), requestTimeout)
	defer cancel()
	if err := ask(ctx, member); errors.Is(err, rpctypes.ErrRequestTooLarge) || status.Code(err) == codes.ResourceExhausted {
		return fmt.Errorf("the store refused a request (%w); run etcd with --max-request-bytes=%d", err, MaxRequestSize)
	} else if status.Code(err) == codes.PermissionDenied {
		return fmt.Errorf("%w: %s", ErrRefused, status.Convert(err).Message())
	} else if errors.Is(err, rpctypes.ErrNoSpace) {
		return ErrFull
	} else if err != nil {
		c.trusted.CompareAndSwap(member, nil)
		return fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	c.answered.Store(new(time.Now()))
	return nil
}

func (c *connection) member(ctx context.Context) (*clientv3.Client, error) {
	if member := c.trusted.Load(); member != nil {
		return member, nil
	}
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), requestTimeout)
	defer cancel()
	select {
	case c.choosing <- struct{}{}:
		defer func() { <-c.choosing }()
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, ctx.Err())
	}
	if member := c.trusted.Load(); member != nil {
		return member, nil
	}
	return c.choose(ctx)
}

// HostPorts returns where it reaches the members.
func (c *connection) HostPorts() (all []string) {
	for _, member := range c.members {
		all = append(all, strings.TrimPrefix(member.Endpoints()[0], "https://"))
	}
	return all
}
