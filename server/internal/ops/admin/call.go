package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

var errCannotReach = errors.New("cannot reach")

// call calls a gateway's agent, if the fleet has those targets.
func (c *Client) call(ctx context.Context, name string, call func(context.Context, wire.AgentClient) error, targets ...string) error {
	g, err := c.find(ctx, name, targets...)
	if err != nil {
		return err
	}
	return c.callAt(ctx, g, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		return call(ctx, wire.NewAgentClient(conn))
	})
}

func (c *Client) callAt(ctx context.Context, g fleet.Gateway, call func(context.Context, grpc.ClientConnInterface) error) (err error) {
	reach, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	if err = store.Retry(reach, func() error { _, err := c.askOnce(reach, g); return err }); err == nil {
		err = c.whileAlive(wire.OnBehalfOf(ctx, operator()), g, call)
	}
	switch why := wire.DecodeFailure(err); {
	case err == nil:
		return nil
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return fmt.Errorf("the agent of %s had not finished, or did not answer: %w", g.Name, ctx.Err())
	case ctx.Err() != nil:
		return ctx.Err()
	case status.Code(err) == codes.PermissionDenied:
		return refusal{fmt.Errorf("%s refuses: %s", g.Name, status.Convert(err).Message())}
	case why.Given():
		return fmt.Errorf("%s: %w", g.Name, why)
	default:
		return fmt.Errorf("%w the agent of %s at %v (%s); check that the host is up and runs 'relay agent', then try again",
			errCannotReach, g.Name, g.Addr, status.Convert(err).Message())
	}
}

// operator names the person at the terminal, for the agent's log.
func operator() string {
	host, _ := os.Hostname()
	return cmp.Or(os.Getenv("SUDO_USER"), os.Getenv("USER"), fmt.Sprint("uid ", os.Getuid())) + "@" + host
}

// whileAlive runs call, but gives up if the agent stops answering: a host that
// loses power closes no connection, so a drain would wait for ever.
func (c *Client) whileAlive(ctx context.Context, g fleet.Gateway, call func(context.Context, grpc.ClientConnInterface) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Second):
			}
			probe, done := context.WithTimeout(ctx, reachTimeout)
			_, err := c.agents.Status(probe, g.Addr)
			done()
			if status.Code(err) == codes.DeadlineExceeded {
				cancel(fmt.Errorf("it has not answered for %v", reachTimeout))
			}
		}
	}()
	err := c.agents.Call(g.Addr, func(conn grpc.ClientConnInterface) error { return call(ctx, conn) })
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Ask asks one gateway's agent for its status, until it answers or ctx ends.
func (c *Client) Ask(ctx context.Context, g fleet.Gateway) (s *wire.GatewayStatus, err error) {
	if store.Retry(ctx, func() error { s, err = c.agents.Status(ctx, g.Addr); return err }) != nil {
		return nil, errors.New("its agent does not answer: " + status.Convert(err).Message())
	}
	return s, nil
}

// askOnce gives the agent a second.
func (c *Client) askOnce(ctx context.Context, g fleet.Gateway) (*wire.GatewayStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return c.agents.Status(ctx, g.Addr)
}

func (c *Client) dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	if c.dial != nil {
		return c.dial(ctx, addr)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

// knock gives a host's kernel a second to accept a connection.
func (c *Client) knock(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	conn, err := c.dialTCP(ctx, addr)
	if err == nil {
		conn.Close()
	}
	return err
}
