//go:build !linux

package keeper

import (
	"context"
	"errors"

	"github.com/tidewater/relay/internal/workerlink"
)

// A Keeper lets relaytest compile on systems that have no agent.
type Keeper struct{}

// New returns one.
func New(int) *Keeper { return nil }

// Keep fails.
func (*Keeper) Keep(context.Context, *workerlink.Link, *workerlink.Keep, int, Agent) error {
	return errors.ErrUnsupported
}
