package agent

import (
	"time"

	"github.com/tidewater/relay/internal/handoff"
	"github.com/tidewater/relay/internal/workerlink"
)

// An errand is work that several workers do for one action. Unlike the kernel,
// a worker may never answer, so an errand has a deadline.
type errand struct {
	awaited map[handoff.WorkerID]func(*workerlink.Done) // given nil if the worker left or is late
	finish  func()
	timer   *time.Timer
}

// await starts an errand, and returns the request by which workers will name it.
func (l *loop) await(e *errand, patience time.Duration) (request uint64) {
	if len(e.awaited) == 0 {
		e.finish()
		return 0
	}
	l.lastErrand++
	request = l.lastErrand
	l.errands[request] = e
	e.timer = time.AfterFunc(patience, func() {
		l.do(func() {
			for w := range e.awaited {
				l.heard(w, request, nil)
			}
		})
	})
	return request
}

func (l *loop) heard(w handoff.WorkerID, request uint64, done *workerlink.Done) {
	e := l.errands[request]
	if e == nil || e.awaited[w] == nil {
		return
	}
	e.awaited[w](done)
	if delete(e.awaited, w); len(e.awaited) == 0 {
		e.timer.Stop()
		delete(l.errands, request)
		e.finish()
		l.settle()
	}
}
