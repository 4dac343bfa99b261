// Package admin is the operator's side of a fleet: it finds gateways in the
// store, and asks their agents.
package admin

import (
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
)

// reachTimeout is how long the store or an agent has to answer at all.
const reachTimeout = 10 * time.Second

// A Client operates one fleet.
type Client struct {
	id     *pki.Identity
	dial   wire.Dialer
	store  *store.Store
	agents *wire.Pool
	fronts *wire.Pool
}

// Connect returns a client of the fleet whose store is at endpoints.
func Connect(endpoints []string, id *pki.Identity, dial wire.Dialer) (*Client, error) {
	s, err := store.Connect(endpoints, id, dial)
	if err != nil {
		return nil, err
	}
	s.RefuseHalf(true)
	return &Client{id: id, dial: dial, store: s, agents: wire.NewPool(id, dial), fronts: wire.NewFrontPool(id, dial)}, nil
}

// Close ends the client's connections.
func (c *Client) Close() error {
	c.agents.Close()
	c.fronts.Close()
	return c.store.Close()
}

// Store returns the fleet's store.
func (c *Client) Store() *store.Store { return c.store }
