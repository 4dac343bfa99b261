//go:build !sabotage

package agent

import (
	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

// These are where a binary built for tests goes wrong on purpose. See hooks_sabotage.go.

const assumeOwnKernel = false

func routeBounds() (actual handoff.RouteBounds) { return actual }

func (Config) begin() error { return nil }

func (l *loop) act(action handoff.Action) error { return l.perform(action) }

func progress[A handoff.Action](done, of int) {}

func corkedProgress[A handoff.Action](corked []settlement, done, of int) {}

// inParts sends a request.
func inParts(_ workerlink.Step, sockets []handoff.SocketID, send func([]handoff.SocketID)) {
	send(sockets)
}
