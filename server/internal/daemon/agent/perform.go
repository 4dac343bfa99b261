package agent

import (
	"fmt"
	"slices"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

func (l *loop) perform(action handoff.Action) error {
	switch a := action.(type) {
	case handoff.SetRecord:
		l.gate.SetRecord(a.Slot, a.Record)
	case handoff.SetPhase:
		l.gate.SetPhase(a.Slot, a.Phase)
	case handoff.SetBucket:
		l.noteCommit(a)
		l.searcher.Plan(a, l.gate.Bucket(a.Bucket))
		l.gate.SetBucket(a.Bucket, a.Route)
		l.rerouted()
	case handoff.SetFlow:
		if a.Route.Kind == steering.Unknown {
			return l.gate.DeleteFlow(a.Flow)
		}
		return l.gate.SetFlow(a.Flow, a.Route)
	case handoff.KeepEnded:
		return l.gate.KeepEnded(a.Ended, a.Overflow)
	case handoff.ForgetEnded:
		return l.gate.ForgetEnded(a.Keys)
	case handoff.Reserve:
		return l.gate.Reserve(a.Flow, a.Until)
	case handoff.FenceSynAcks:
		return l.gate.FenceSynAcks(a.Flows)
	case handoff.CopyTo:
		return l.gate.CopyTo(a.Bucket, a.Epoch, a.Holders)
	case handoff.AwaitLatecomers:
		return l.gate.AwaitLatecomers(a.Bucket, a.Epoch, a.Until, a.Taken)
	case handoff.StopAwaiting:
		return l.gate.StopAwaiting(a.Bucket)
	case handoff.Flush:
		err := l.queueHandshakes()
		l.queued = append(l.queued, handoff.Flushed(a))
		return err
	case handoff.Look:
		return l.look(a.Flows)
	case handoff.ListSockets:
		return l.listSockets(a)
	case handoff.Destroy:
		return l.destroy(a.Flows)
	case handoff.KeepOpening:
		return l.gate.KeepOpening(a.Opening)
	case handoff.ForgetOpening:
		return l.gate.ForgetOpening(a.OpeningKey, now())
	case handoff.ReadAcks:
		l.queued = append(l.queued, handoff.Acknowledged{Keys: l.gate.Acknowledged(), Reset: l.gate.ResetOpenings()})
	case handoff.Prompt:
		l.prompt(a)
	case handoff.Establish:
		l.establish(a)
	case handoff.SendKeepalive:
		if l.gate.PlanKeepalive(a.Flow) {
			_ = l.ops.repair.RepeatSYN(a.Flow.Service, a.Flow.Client, 0) // an open socket answers any SYN with an ACK
		}
	case handoff.Yield:
		l.yield(a)
	case handoff.Poll:
		l.workers[a.Worker].poll(a)
	case handoff.Ask:
		l.ask(a)
	case handoff.PassReceipt:
		l.workers[a.Worker].passReceipt(a)
	case handoff.Connect:
		l.connect(a)
	case handoff.Dialed:
		l.dialed(a)
	case handoff.Survey:
		l.survey()
	case handoff.Dump:
		l.dump(a)
	case handoff.Restore:
		l.restore(a)
	case handoff.Adopt:
		l.adopt(a)
	case handoff.Resume:
		return l.resume(a)
	case handoff.Release:
		l.release(a)
	case handoff.Message:
		l.send(a)
	case handoff.Publish:
		l.publish()
	case handoff.NoteStandIns:
		l.memory.SetStandIns(a.StandIns)
	case handoff.NoteOwed:
		l.memory.SetOwed(a.Owed)
	case handoff.Decided:
		l.decided(a)
	default:
		return fmt.Errorf("no way to perform %T", action)
	}
	return nil
}

func (l *loop) look(flows []steering.Flow) error {
	seen := make([]handoff.Observation, len(flows))
	for i, f := range flows {
		state, undelivered, err := l.table.Observe(f.Service, f.Client)
		if err != nil {
			return fmt.Errorf("look for %v: %w", f, err)
		}
		seen[i] = handoff.Observation{Flow: f, State: kernelStates[state], Spent: state == sockdiag.Spent, Undelivered: undelivered}
	}
	observed := handoff.Observed{Observations: seen}
	if slices.ContainsFunc(seen, handoff.Observation.HasClosed) {
		observed.At = now()
		observed.Cleared = l.gate.QueueCleared()
	}
	l.queued = append(l.queued, observed)
	return nil
}

func (l *loop) destroy(flows []steering.Flow) error {
	for _, f := range flows {
		if _, err := l.destroyer.destroy(f); err != nil {
			return fmt.Errorf("destroy %v: %w", f, err)
		}
	}
	return nil
}

func (l *loop) decided(d handoff.Decided) {
	l.counters.countDecided(d)
	l.metrics.decided(d)
	l.logDecided(d)
	if answer, ok := l.waiting[d.Request]; ok {
		delete(l.waiting, d.Request)
		answer <- d
	}
}
