package edge

import (
	"errors"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
)

// When one side fails the other is reset, but only once it has acknowledged all that the first sent.
// A reset discards what is still to be sent, and a peer's last words are often why it left.

const (
	// The kernel does not say when a socket's output has been acknowledged, so the pair looks, less and less often.
	firstLook, rarestLook = time.Millisecond, time.Second
	// maxStall is how long a peer may take nothing of the other's last bytes, however that one has ended.
	// A clean close becomes a reset too, when a keepalive finds its socket gone.
	maxStall = time.Hour
	// maxTalkingStall takes its place for a peer that is still sending, and must learn that nobody hears it.
	maxTalkingStall = time.Minute
)

var errReset = errors.New("one side has failed")

// A failure is the wait for that reset.
type failure struct {
	timer       *time.Timer
	undelivered int
	giveUp      awake.Limit
}

func (p *pair) passFailure() error {
	failed, other := &p.client, &p.leg
	if !failed.failed {
		failed, other = other, failed
	}
	undelivered := other.socket.Undelivered()
	delivered := failed.ended && undelivered == 0
	if !delivered && !other.failed && p.awaitDelivery(undelivered) {
		return nil
	}
	p.listener.metrics.reset.Inc()
	p.client.socket.Reset()
	return errReset
}

// awaitDelivery has the pair woken for another look, and reports whether that is worth waiting for.
func (p *pair) awaitDelivery(undelivered int) bool {
	if p.failure == nil {
		p.failure = &failure{timer: time.AfterFunc(firstLook, p.client.conn.Wake), undelivered: -1}
	}
	f := p.failure
	if undelivered != f.undelivered {
		f.undelivered, f.giveUp = undelivered, awake.After(maxStall)
	}
	stall := maxStall - f.giveUp.Left()
	f.timer.Reset(min(max(stall, firstLook), rarestLook))
	return stall < maxTalkingStall || !p.discarded && stall < maxStall
}
