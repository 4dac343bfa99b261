package layer

import (
	"net"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
)

// An Upper is a layer's connection.
type Upper interface{ NetConn() relay.Conn }

// A Hijacked is what a handler of relayhttp gets from Hijack. A layer that can carry
// its own state takes the connection beneath, and calls release when that may move.
type Hijacked interface {
	Movable() (inner relay.Conn, release func())
	Listener() net.Listener // that relayhttp was given
}

// Base looks beneath every layer of c.
func Base(c relay.Conn) worker.Base {
	switch c := c.(type) {
	case Upper:
		return Base(c.NetConn())
	case worker.Base:
		return c
	}
	return Foreign{c}
}

// A Foreign is the Base of a connection that is not package worker's, or that the application has wrapped.
type Foreign struct{ relay.Conn }

func (Foreign) MaxState() int                       { return 1 << 20 } // ListenConfig's default
func (Foreign) InputCapacity() int                  { return 0 }
func (Foreign) Delivered() uint64                   { return 0 }
func (Foreign) Hurry()                              {}
func (f Foreign) StayForRequest() func()            { return f.Stay() }
func (Foreign) EndsAtDrain(bool)                    {}
func (Foreign) HeldUp() time.Duration               { return 0 }
func (Foreign) Unheard() time.Duration              { return 0 }
func (Foreign) Awaited() bool                       { return false }
func (Foreign) GiveUp()                             {}
func (Foreign) Withhold() (<-chan struct{}, func()) { return nil, func() {} }
func (Foreign) Unchecked()                          {}
func (Foreign) Unclaim()                            {}
func (Foreign) HasInput() bool                      { return false }
func (Foreign) Silent() bool                        { return true }
func (Foreign) GiveBackIfSilent() bool              { return false }
func (Foreign) Resuming() func()                    { return func() {} }

func (f Foreign) StayForHandshake() (<-chan struct{}, func()) { return nil, f.Stay() }

func (f Foreign) ExpectFarewell()             { f.Pin(worker.PinExpectFarewell) }
func (f Foreign) Abandon(why error)           { f.Pin(worker.PinAbandon + why.Error()) }
func (f Foreign) AbandonIfResuming(why error) { f.Pin(worker.PinAbandonIfResuming + why.Error()) }
