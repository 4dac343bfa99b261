//go:build linux

package worker

import (
	"os"
	"syscall"
	"time"
)

// longAgo is the deadline that interrupts a wait. never is no deadline.
var longAgo, never = time.Unix(1, 0), time.Time{}

// A direction lets one goroutine at a time wait until a socket can be read, or
// written, and lets any other interrupt it.
//
// The only way to wake a goroutine in the runtime's poller is a deadline that
// has passed, and the wake-up is lost if the deadline changes again before that
// goroutine runs. So an interruption stands until the waiter has returned.
type direction struct {
	*way
	socket  *socket
	attempt func(uintptr) bool // d.try, bound at the first poll, which a parked conn may never need

	step     func(*socket) bool
	deadline *time.Time    // the waiter's, or &longAgo; nil if there is no waiter
	armed    time.Duration // what the poller has been told, since processStart; zero for never
	takers   int           // goroutines in take
}

// A way is what all sockets' directions for reading, or for writing, have in common.
type way struct {
	wait        func(syscall.RawConn, func(uintptr) bool) error
	setDeadline func(*os.File, time.Time) error
}

var (
	wayIn  = way{syscall.RawConn.Read, (*os.File).SetReadDeadline}
	wayOut = way{syscall.RawConn.Write, (*os.File).SetWriteDeadline}
)

func (d *direction) init(s *socket, w *way) { d.socket, d.way = s, w }

// take reports whether poll may be called. If not, it has waited for the last
// waiter to leave, which was a spent conn or a background flush, and the caller
// must look at the socket again.
func (d *direction) take() bool {
	if d.deadline == nil {
		return true
	}
	d.takers++
	d.interrupt()
	d.socket.vacated.Wait()
	d.takers--
	return false
}

// idle reports whether nobody is using the direction, or about to.
func (d *direction) idle() bool { return d.deadline == nil && d.takers == 0 }

// poll calls step now, and whenever the socket becomes ready, until it returns
// true or the deadline passes. It also returns nil if it is interrupted, and
// step is never called after that. It releases the socket's lock while it waits.
func (d *direction) poll(deadline *time.Time, step func(*socket) bool) error {
	if d.deadline, d.step = deadline, step; d.attempt == nil {
		d.attempt = d.try
	}
	d.socket.prepareToWait()
	d.arm()
	d.socket.mu.Unlock()
	err := d.wait(d.socket.raw, d.attempt)
	d.socket.mu.Lock()
	if d.deadline == &longAgo {
		err = nil
	}
	d.deadline = nil
	if d.takers > 0 {
		d.socket.vacated.Broadcast()
	}
	return err
}

func (d *direction) try(uintptr) bool {
	d.socket.mu.Lock()
	defer d.socket.mu.Unlock()
	return d.deadline == &longAgo || d.step(d.socket)
}

func (d *direction) interrupt() {
	if d.deadline != nil {
		d.deadline = &longAgo
		d.arm()
	}
}

// arm applies the waiter's deadline, which may have changed.
func (d *direction) arm() {
	if d.deadline == nil {
		return
	}
	var at time.Duration
	if !d.deadline.IsZero() {
		at = d.deadline.Sub(processStart)
	}
	if at != d.armed {
		d.armed = at
		_ = d.setDeadline(d.socket.file, *d.deadline) // fails only once the file is closed
	}
}
