// Package admin is the operator's side of a fleet: it finds gateways in the
// store, and asks their agents.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/pki"
	"github.com/tidewater/relay/internal/store"
	"github.com/tidewater/relay/internal/wire"
)

// reachTimeout is how long the store or an agent has to answer at all.
const reachTimeout = 10 * time.Second

// A Client operates one fleet.
type Client struct {
	store  *store.Store
	agents *wire.Pool
}

// Connect returns a client of the fleet whose store is at endpoints.
func Connect(endpoints []string, id *pki.Identity, dial wire.Dialer) (*Client, error) {
	s, err := store.Connect(endpoints, id.Client, dial)
	if err != nil {
		return nil, err
	}
	return &Client{store: s, agents: wire.NewPool(id.Client, dial)}, nil
}

// Close ends the client's connections.
func (c *Client) Close() error {
	c.agents.Close()
	return c.store.Close()
}

// Store returns the fleet's store.
func (c *Client) Store() *store.Store { return c.store }

// Ask asks one gateway's agent for its status, until it answers or ctx ends.
func (c *Client) Ask(ctx context.Context, g fleet.Gateway) (s *wire.GatewayStatus, err error) {
	if store.Retry(ctx, func() error { s, err = c.agents.Status(ctx, g.Addr); return err }) != nil {
		return nil, errors.New("its agent does not answer: " + status.Convert(err).Message())
	}
	return s, nil
}

// Progress is how far a drain or a move has come.
type Progress struct {
	Phase     string  `json:"phase"`
	Moved     int     `json:"moved"`     // connections
	Remaining int     `json:"remaining"` // connections
	Aborted   int     `json:"aborted"`   // handoffs
	Seconds   float64 `json:"seconds"`
}

// Move moves about count connections. If to is empty, they go to any gateways.
func (c *Client) Move(ctx context.Context, from, to string, count int, watch func(Progress)) error {
	if to != "" {
		if _, err := c.find(ctx, to); err != nil {
			return err
		}
	}
	return c.call(ctx, from, func(ctx context.Context, agent wire.AgentClient) error {
		stream, err := agent.Move(ctx, &wire.MoveRequest{To: to, Count: uint32(count)})
		return follow(stream, err, watch)
	})
}

// Undrain makes a gateway a target again.
func (c *Client) Undrain(ctx context.Context, name string) error {
	return c.call(ctx, name, func(ctx context.Context, agent wire.AgentClient) error {
		_, err := agent.Undrain(ctx, &wire.Empty{})
		return err
	})
}

func progressOf(p *wire.Progress) Progress {
	return Progress{p.Phase, int(p.Moved), int(p.Remaining), int(p.Aborted), p.Seconds}
}

func follow(stream grpc.ServerStreamingClient[wire.Progress], err error, watch func(Progress)) error {
	for err == nil {
		var p *wire.Progress
		if p, err = stream.Recv(); err == nil {
			watch(progressOf(p))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (c *Client) call(ctx context.Context, name string, call func(context.Context, wire.AgentClient) error) error {
	return c.callOn(ctx, name, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		return call(ctx, wire.NewAgentClient(conn))
	})
}

func (c *Client) callOn(ctx context.Context, name string, call func(context.Context, grpc.ClientConnInterface) error) error {
	g, err := c.find(ctx, name)
	if err != nil {
		return err
	}
	reach, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	if err = store.Retry(reach, func() error { _, err := c.ask(reach, g); return err }); err == nil {
		err = c.whileAlive(ctx, g, call)
	}
	switch s := status.Convert(err); {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case s.Code() == codes.FailedPrecondition:
		return fmt.Errorf("%s: %s", name, s.Message())
	default:
		return fmt.Errorf("cannot reach the agent of %s at %v (%s); check that the host is up and runs 'relay agent', then try again",
			name, g.Addr, s.Message())
	}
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

func (c *Client) ask(ctx context.Context, g fleet.Gateway) (*wire.GatewayStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return c.agents.Status(ctx, g.Addr)
}

// Members reads who is in the fleet. If it cannot, it says what to do.
func (c *Client) Members(ctx context.Context) (m fleet.Members, err error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	err = store.Retry(ctx, func() error {
		var failure error
		if m, failure = c.store.Members(ctx); failure == nil && len(m.Gateways) == 0 {
			failure = store.ErrNoFleet // it was wiped, and is only half restored
		}
		if failure == nil || err == nil || ctx.Err() == nil {
			err = failure // and not that of a try which the deadline cut short
		}
		return err
	})
	if errors.Is(err, store.ErrNoFleet) {
		return m, fmt.Errorf("%w; a running fleet puts itself back, and a new one needs 'relay init'", err)
	} else if err != nil {
		return m, fmt.Errorf("%w; connections do not depend on it, but commands do: "+
			"check that a majority of the stores is up, and that the certificates are this fleet's", err)
	}
	return m, nil
}

func (c *Client) find(ctx context.Context, name string) (fleet.Gateway, error) {
	m, err := c.Members(ctx)
	if err != nil {
		return fleet.Gateway{}, err
	}
	return Find(m, name)
}

// Find returns the named gateway, or an error that names others.
func Find(m fleet.Members, name string) (fleet.Gateway, error) {
	g, known := m.Named(name)
	if known {
		return g, nil
	}
	var names []string
	for _, g := range m.Gateways {
		names = append(names, g.Name)
	}
	return g, fmt.Errorf("unknown gateway %q; the fleet has: %s", name, Abridge(names))
}

// Abridge lists the first few names.
func Abridge(names []string) string {
	const few = 8
	if len(names) > few {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:few], ", "), len(names)-few)
	}
	return strings.Join(names, ", ")
}
