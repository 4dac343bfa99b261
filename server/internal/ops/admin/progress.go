package admin

import (
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tidewater/relay/server/internal/control/wire"
)

// A Phase is what a drain or a move is doing.
type Phase string

// The phases.
const (
	Planning             Phase = "planning"
	Moving               Phase = "moving"
	WaitingForStragglers Phase = "waiting for stragglers"
	WaitingForFronts     Phase = "waiting for the fronts"
	Done                 Phase = "done"
	Cancelled            Phase = "cancelled"
)

var phases = map[wire.Progress_Phase]Phase{
	wire.Progress_PLANNING: Planning, wire.Progress_MOVING: Moving, wire.Progress_WAITING_FOR_STRAGGLERS: WaitingForStragglers,
	wire.Progress_WAITING_FOR_FRONTS: WaitingForFronts, wire.Progress_DONE: Done,
}

// Progress is how far a drain or a move has come.
type Progress struct {
	Phase     Phase   `json:"phase"`
	Moved     int     `json:"moved"`     // connections
	Remaining int     `json:"remaining"` // connections
	Ended     int     `json:"ended"`     // connections that stayed behind, and ended instead of moving
	Aborted   int     `json:"aborted"`   // handoffs
	Seconds   float64 `json:"seconds"`

	ID         string   `json:"id,omitempty"` // the operation, in the agent's log
	WaitingFor []string `json:"waiting_for,omitempty"`
	PassedOver []string `json:"passed_over,omitempty"` // why gateways that are serving get nothing
}

func progressOf(p *wire.Progress) Progress {
	return Progress{
		Phase: phases[p.Phase], Moved: int(p.Moved), Remaining: int(p.Remaining), Aborted: int(p.Aborted), Seconds: p.Seconds,
		Ended: int(p.Ended),
		ID:    p.Id, WaitingFor: texts(p.WaitingFor), PassedOver: texts(p.PassedOver),
	}
}

func texts(reasons []*wire.Reason) (all []string) {
	for _, why := range reasons {
		all = append(all, why.GetText())
	}
	return all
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

// A tally adds up the progress of several gateways.
type tally struct {
	begun      time.Time
	watch      func(Progress)
	passedOver []string

	mu    sync.Mutex
	parts []Progress
}

func (t *tally) update(i int, p Progress) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.parts[i] = p
	t.show(Moving)
}

func (t *tally) show(phase Phase) {
	sum := Progress{Phase: phase, Seconds: time.Since(t.begun).Seconds(), PassedOver: t.passedOver}
	for _, p := range t.parts {
		sum.Ended += p.Ended
		sum.Moved, sum.Remaining, sum.Aborted = sum.Moved+p.Moved, sum.Remaining+p.Remaining, sum.Aborted+p.Aborted
	}
	t.watch(sum)
}
