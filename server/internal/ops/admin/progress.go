package admin

import (
	"errors"
	"io"
	"slices"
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
	Phase       Phase   `json:"phase"`
	Moved       int     `json:"moved"`       // connections
	Remaining   int     `json:"remaining"`   // connections
	Ended       int     `json:"ended"`       // connections that stayed behind, and ended instead of moving
	Evicted     int     `json:"evicted"`     // connections that could not move, and that the drain ended
	Unconfirmed int     `json:"unconfirmed"` // those of Moved that have no receipt
	Handshakes  int     `json:"handshakes"`  // that a drain gave up; or that a move left unfinished, which follow their buckets if they finish
	Aborted     int     `json:"aborted"`     // handoffs
	Seconds     float64 `json:"seconds"`

	// Uncounted says that some gateway has not said how many connections it has, so Remaining leaves those out.
	Uncounted bool `json:"uncounted,omitempty"`

	ID         string   `json:"id,omitempty"` // the operation, in the agent's log
	WaitingFor []string `json:"waiting_for,omitempty"`
	PassedOver []string `json:"passed_over,omitempty"` // why gateways that are serving get nothing
}

func progressOf(p *wire.Progress) Progress {
	return Progress{
		Phase: phases[p.Phase], Moved: int(p.Moved), Remaining: int(p.Remaining), Aborted: int(p.Aborted), Seconds: p.Seconds,
		Ended: int(p.Ended), Handshakes: int(p.Handshakes), Evicted: int(p.Evicted), Unconfirmed: int(p.Unconfirmed),
		ID: p.Id, WaitingFor: texts(p.WaitingFor), PassedOver: texts(p.PassedOver),
	}
}

// plus adds another's counts.
func (p Progress) plus(o Progress) Progress {
	p.Moved, p.Remaining, p.Aborted = p.Moved+o.Moved, p.Remaining+o.Remaining, p.Aborted+o.Aborted
	p.Ended, p.Evicted, p.Handshakes = p.Ended+o.Ended, p.Evicted+o.Evicted, p.Handshakes+o.Handshakes
	p.Unconfirmed += o.Unconfirmed
	p.Uncounted = p.Uncounted || o.Uncounted
	return p
}

// asOne shows operations that follow each other as one. One that is found again, after a break, is not counted twice.
func asOne(watch func(Progress)) func(Progress) {
	var earlier, last Progress
	var heard time.Time
	return func(p Progress) {
		if last.ID != "" && p.ID != last.ID {
			earlier = last
			earlier.Remaining, earlier.Seconds = 0, last.Seconds+time.Since(heard).Seconds()-p.Seconds
		}
		last, heard = p.plus(earlier), time.Now()
		last.Seconds += earlier.Seconds
		watch(last)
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
	refill     bool
	owed       int // connections that remain, and are in no part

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
	sum := Progress{Phase: phase, Remaining: t.owed, Seconds: time.Since(t.begun).Seconds(), PassedOver: t.passedOver}
	for _, p := range t.parts {
		sum = sum.plus(p)
		for _, why := range p.PassedOver {
			if t.refill && !slices.Contains(sum.PassedOver, why) {
				sum.PassedOver = append(slices.Clip(sum.PassedOver), why)
			}
		}
	}
	t.watch(sum)
}
