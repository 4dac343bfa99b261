package layer

import (
	"time"

	"github.com/tidewater/relay"
)

// base is what package relay's connections offer to the layers alone.
type base interface {
	HeldUp() time.Duration
	Hurry()
	Unclaim()
}

// baseOf looks beneath every layer of c. It returns nil for a connection of another kind.
func baseOf(c relay.Conn) base {
	if upper, ok := c.(interface{ NetConn() relay.Conn }); ok {
		return baseOf(upper.NetConn())
	}
	b, _ := c.(base)
	return b
}

// MaxState returns the size of the largest state that may travel with c, counting that of every layer.
func MaxState(c relay.Conn) int {
	if b, ok := baseOf(c).(interface{ MaxState() int }); ok {
		return b.MaxState()
	}
	return 1 << 20 // ListenConfig's default
}

// Passable reports whether an agent could find c another worker, and whether input is waiting beneath every layer.
func Passable(c relay.Conn) (passable, hasInput bool) {
	if b, ok := baseOf(c).(interface{ Passable() (bool, bool) }); ok {
		return b.Passable()
	}
	return false, false
}

// InputCapacity returns the most input that can be acknowledged, beneath every layer of c, if nothing more is read.
func InputCapacity(c relay.Conn) int {
	if b, ok := baseOf(c).(interface{ InputCapacity() int }); ok {
		return b.InputCapacity()
	}
	return 0
}

func excuse(c relay.Conn, d time.Duration) {
	if b, ok := baseOf(c).(interface{ Excuse(time.Duration) }); ok {
		b.Excuse(d)
	}
}

func isSilent(c relay.Conn) bool {
	b, ok := baseOf(c).(interface{ Silent() bool })
	return !ok || b.Silent()
}

// StayForRequest is Stay for the time that an HTTP request is being served.
func StayForRequest(c relay.Conn) (release func()) {
	if b, ok := baseOf(c).(interface{ StayForRequest() func() }); ok {
		return b.StayForRequest()
	}
	return c.Stay()
}

func stayForHandshake(c relay.Conn) (release func()) {
	if b, ok := baseOf(c).(interface{ StayForHandshake() func() }); ok {
		return b.StayForHandshake()
	}
	return c.Stay()
}
