package client

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/lab/judge/history"
)

// rejoinPause, in milliseconds, is the longest that a lost client waits to try again.
const rejoinPause = 2000

// relieveAfter is past the third of TCP's long waits, at 26 s.
const relieveAfter = 40 * time.Second

// NextLife is added to a subscriber's number for each connection that takes its place.
const NextLife = 1 << 32

// rejoiners are the connections that took the place of lost ones.
type rejoiners struct {
	mu         sync.Mutex
	stopped    bool
	joining    sync.WaitGroup
	rejoined   []*conn
	turnedAway []*conn // failed before they had logged in
}

// staying returns every connection that was meant to last.
func (p *Process) staying() []*conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Concat(p.residents, p.rejoined)
}

// attend has what a connection gets checked from now on. Call it before any other goroutine uses the connection.
func (p *Process) attend(c *conn) {
	if c.history.Role == history.Publisher { // it sends enough to have to wait
		go func() { c.fail(c.listen()) }()
	} else if err := c.socket.detach(); err != nil {
		c.fail(err)
	} else {
		p.poller.add(&watch{c.socket, c.listen, func(err error) { p.replace(c, err) }})
	}
}

// replace records how a connection ended, and makes another if the client is to rejoin.
func (p *Process) replace(c *conn, cause error) {
	c.fail(cause)
	if !p.config.Rejoin || c.history.Role != history.Subscriber {
		return
	}
	if c.close(); !c.replaced.Swap(true) {
		p.succeed(c)
	}
}

// relieve gives each subscriber that has long heard nothing a successor, and lets it wait on.
// The clients of a dead host back off together, and for minutes the fleet would have no load.
func (p *Process) relieve() {
	for p.waitFor(p.clock.Now() + time.Second) {
		for _, c := range p.staying() {
			heard := time.Duration(c.heard.Load())
			if c.history.Role == history.Subscriber && p.clock.Now() > heard+relieveAfter && !c.replaced.Swap(true) {
				go p.succeed(c)
			}
		}
	}
}

func (p *Process) succeed(c *conn) {
	for client := c.history.Client; ; {
		// A new name, so that nothing which the lost connection published can reach this one.
		client += NextLife
		time.Sleep(time.Duration(p.plan.Pick(client, "rejoin", rejoinPause)) * time.Millisecond)
		if !p.mayRejoin() || p.rejoin(p.newConn(client, history.Subscriber)) {
			return
		}
	}
}

func (p *Process) mayRejoin() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.stopped {
		p.joining.Add(1)
	}
	return !p.stopped
}

func (p *Process) rejoin(c *conn) (joined bool) {
	err := c.join((*history.History).FollowMidway)
	now := p.clock.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.joining.Done()
	if err != nil {
		c.fail(err)
		c.close()
		p.turnedAway = append(p.turnedAway, c)
		return false
	}
	c.history.Joined(now)
	p.rejoined = append(p.rejoined, c)
	p.attend(c)
	p.startRequests(c, now)
	return true
}

// stopRejoining waits for those that are joining.
func (p *Process) stopRejoining() {
	p.mu.Lock()
	p.stopped = true
	p.mu.Unlock()
	p.joining.Wait()
}
