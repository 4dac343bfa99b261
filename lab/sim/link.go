package sim

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

// A link joins a worker to an agent.
type link struct {
	id       handoff.WorkerID
	worker   *worker
	agent    *agent
	up, down pipe
}

// A pipe is one direction of a link. It keeps order, and can lose only its tail.
type pipe struct {
	reader     *process
	parcels    []parcel
	closed     bool
	stuckUntil time.Duration
}

// A parcel's descriptors are the reader's from the moment that it is sent.
type parcel struct {
	fds     []*socket
	deliver func()
	// An answer is heard with those for the same handoff that follow it closely.
	handoff handoff.ID
	hear    func(*agent) (_ handoff.Answered, wanted bool)
}

func (p *pipe) send(fds []*socket, deliver func()) { p.put(parcel{fds: fds, deliver: deliver}) }

func (p *pipe) put(next parcel) {
	if p.closed {
		return
	}
	p.reader.dup(next.fds...)
	p.parcels = append(p.parcels, next)
	if p.reader.chance(p.reader.slowLinks) {
		p.stuckUntil = max(p.stuckUntil, p.reader.now+p.reader.between(0, 500*ms))
	}
	p.reader.later(max(p.stuckUntil-p.reader.now, 0)+p.reader.between(10*µs, 300*µs), p.deliverNext)
}

func (p *pipe) deliverNext() {
	if len(p.parcels) > 0 {
		next := p.parcels[0]
		p.parcels = p.parcels[1:]
		next.deliver()
	}
}

// shut loses some of what is on its way, and then tells the reader.
func (p *pipe) shut(eof func()) {
	kept := p.reader.dice.IntN(len(p.parcels) + 1)
	for _, lost := range p.parcels[kept:] {
		p.reader.close(lost.fds...)
	}
	p.parcels = p.parcels[:kept]
	p.send(nil, eof)
	p.closed = true
}

func (l *link) cut() {
	if l == nil || l.up.closed {
		return
	}
	l.worker.missedAt = l.worker.now
	l.up.shut(func() { l.agent.do(func() { l.agent.forgetWorker(l.id) }) })
	l.down.shut(l.worker.unlink)
}

// call has the agent's loop run f. With no link it is lost, like any message.
func (l *link) call(fds []*socket, f func(*agent)) {
	if l != nil {
		l.up.send(fds, func() { l.agent.do(func() { f(l.agent) }) })
	}
}

// answer is call for what a worker says about one group, or to a poll.
func (l *link) answer(id handoff.ID, fds []*socket, hear func(*agent) (handoff.Answered, bool)) {
	if l == nil {
		return
	}
	first := parcel{fds: fds, handoff: id, hear: hear}
	first.deliver = func() {
		together := []parcel{first}
		for p := &l.up; len(p.parcels) > 0 && p.parcels[0].handoff == id; p.parcels = p.parcels[1:] {
			together = append(together, p.parcels[0])
		}
		l.agent.do(func() { l.agent.hearAnswers(together) })
	}
	l.up.put(first)
}

func (a *agent) hearAnswers(parcels []parcel) {
	var answers handoff.Answers
	for _, p := range parcels {
		if answer, wanted := p.hear(a); wanted {
			answers = append(answers, answer)
		}
	}
	if len(answers) > 1 {
		a.activity[SharedAnswers]++
	}
	if len(answers) > 0 {
		a.step(answers)
	}
}

func (l *link) post(ev handoff.Event) { l.call(nil, func(a *agent) { a.step(ev) }) }

// tell has the worker run f.
func (l *link) tell(fds []*socket, f func(*worker)) {
	if l != nil {
		l.down.send(fds, func() { f(l.worker) })
	}
}
