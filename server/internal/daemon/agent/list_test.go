package agent

import (
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// oneWorker is a kernel with one beacon, and nothing in any accept queue.
type oneWorker struct{ host.SocketTable }

const itsBeacon = "7000/pid-1-a"

func (oneWorker) Abstracts() ([]sockdiag.Abstract, error) {
	return []sockdiag.Abstract{{Name: "relay/worker/" + itsBeacon}}, nil
}
func (oneWorker) AwaitingAccept() ([]sockdiag.AcceptQueue, error) { return nil, nil }
func (oneWorker) Connections() ([]sockdiag.Socket, error)         { return nil, nil }

func TestEmptyAcceptQueuesSpareNoListWhileAWorkerHasNoLink(t *testing.T) {
	l := &loop{table: oneWorker{}}
	l.node, _ = handoff.Recover(handoff.Config{Layout: steering.Layout{Buckets: 1}}, 0, handoff.Leftovers{})
	lists := func() bool {
		l.queued = nil
		if err := l.listSockets(handoff.ListSockets{IfQueued: true}); err != nil {
			t.Fatal(err)
		}
		return len(l.queued) > 0
	}
	if !lists() {
		t.Error("nobody would learn of a forgotten handshake that it has accepted")
	}
	l.node.Step(0, handoff.Joined{Worker: 1, Port: 7000, Beacon: itsBeacon})
	l.node.Step(0, handoff.Ready{Worker: 1})
	if lists() {
		t.Error("it lists, though the worker can be polled")
	}
}

// flooded is a gate whose notes of handshakes have overflowed, on a host where the agent has no descriptor to spare.
type flooded struct {
	host.Routes
	host.SocketTable
}

func (flooded) Handshakes(func(steering.Flow, bool, time.Duration)) (lost bool) { return true }
func (flooded) List() ([]sockdiag.Socket, error)                                { return nil, nil }
func (flooded) SentCookies() (bool, error)                                      { return false, syscall.EMFILE }

func TestAFloodDoesNotEndAnAgentThatIsOutOfDescriptors(t *testing.T) {
	l := &loop{gate: flooded{}, table: flooded{}, log: slog.New(slog.DiscardHandler)}
	if err := l.queueHandshakes(); err != nil || l.queued[0] != handoff.Event(handoff.Missed{SentCookies: true}) {
		t.Errorf("it queued %+v, and failed with %v", l.queued, err)
	}
}
