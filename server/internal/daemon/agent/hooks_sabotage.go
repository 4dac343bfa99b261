//go:build sabotage

package agent

import (
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/testkit/sabotage"
)

// The tag sabotage plants bugs and crashes, to show that chaos would notice them. Build with it only for those tests, never for a fleet. There
// is no gain to measure. See journal/decisions/stricter-chaos.md.
var (
	saboteur sabotage.Saboteur
	bug      sabotage.AgentBug
)

// assumeOwnKernel has a lab's gates run as a real host's do. Then only one of its gateways may send SYN cookies.
const assumeOwnKernel = true

func routeBounds() handoff.RouteBounds { return sabotage.RouteBounds() }

func (c Config) begin() error { return saboteur.Listen(c.Socket) }

func (l *loop) act(action handoff.Action) error {
	if err := sabotage.CheckRoom(action, l.gate.Flows); err != nil {
		return err
	}
	actions, events := bug.Twist(action)
	l.queued = append(l.queued, events...)
	for _, action := range actions {
		if err := l.performByOrder(action); err != nil {
			return err
		}
	}
	return nil
}

func (l *loop) performByOrder(action handoff.Action) error {
	step := sabotage.StepOf(action)
	if saboteur.Loses(step) {
		return nil
	}
	saboteur.Note(action)
	saboteur.Pass(step.Before())
	if first, rest := sabotage.Halve(action); first != nil && saboteur.Awaits(step.Amid()) {
		if err := l.perform(first); err != nil {
			return err
		}
		l.awaitEffect(first)
		saboteur.Pass(step.Amid())
		action = rest
	}
	err := l.perform(action)
	if saboteur.Awaits(step.After()) {
		l.awaitEffect(action)
	}
	saboteur.Pass(step.After())
	return err
}

// awaitEffect lets an action finish in the background, or dying after it would
// be the same as dying before.
func (l *loop) awaitEffect(action handoff.Action) {
	l.uncork()
	switch action.(type) {
	case handoff.Message:
		if l.sender.room.Acquire(l.mail.ctx, maxSendingBytes) == nil {
			l.sender.room.Release(maxSendingBytes)
		}
	case handoff.Yield, handoff.Dump, handoff.Restore, handoff.Adopt, handoff.Resume, handoff.Release:
		time.Sleep(15 * time.Millisecond)
	}
}

// progress says that an action has dealt with some of its sockets.
func progress[A handoff.Action](done, of int) {
	if done == (of+1)/2 {
		saboteur.Pass(sabotage.StepOf(*new(A)).Amid())
	}
}

// corkedProgress first lets out the verdicts so far, so that dying amid an
// action leaves some sockets told and some not.
func corkedProgress[A handoff.Action](corked []settlement, done, of int) {
	if done == (of+1)/2 && saboteur.Awaits(sabotage.StepOf(*new(A)).Amid()) {
		for _, s := range corked {
			if s.worker != nil {
				s.worker.link.Cork()
				s.worker.link.Uncork()
			}
		}
		time.Sleep(15 * time.Millisecond)
	}
	progress[A](done, of)
}

// inParts lets an agent die amid a release in place, or when it has just asked for descriptors.
func inParts(step workerlink.Step, sockets []handoff.SocketID, send func([]handoff.SocketID)) {
	amid := sabotage.StepOf(handoff.Release{}).Amid()
	if step == workerlink.StepLend {
		amid = sabotage.StepOf(handoff.Dump{}).Amid()
	}
	if half := (len(sockets) + 1) / 2; saboteur.Awaits(amid) {
		send(sockets[:half])
		time.Sleep(15 * time.Millisecond)
		saboteur.Pass(amid)
		sockets = sockets[half:]
	}
	if len(sockets) > 0 {
		send(sockets)
	}
}
