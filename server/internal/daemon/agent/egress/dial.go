// Package egress opens the legs that the core decides on, and searches backends for those that a dead gateway has left.
// See docs/design/egress.md.
package egress

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/sockets"
	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// Fleet returns the members as the agent last knew them. Any goroutine may call it.
type Fleet func() fleet.Members

// A Worker is the one that a leg is for.
type Worker struct {
	User  string
	UID   uint32
	Pairs bool // as its Hello said
}

// A Dialer opens legs. Any goroutine may use it.
type Dialer struct {
	Layout  steering.Layout
	Host    host.Egress
	Allowed Backends
	Fleet   Fleet
	IsOwn   func(netip.Addr) bool // this host's
}

// Connect returns an established socket. Its error may carry a [reason.Reason], and may be [repair.ErrTaken].
func (d Dialer) Connect(ctx context.Context, w Worker, f steering.Flow) (fd int, err error) {
	if refusal := d.refuse(w, f); refusal.Given() {
		return -1, refusal
	}
	ctx, cancel := context.WithTimeout(ctx, handoff.ConnectTimeout)
	defer cancel()
	fd, err = d.Host.Connect(ctx, f, w.prepare)
	switch {
	case errors.Is(err, repair.ErrTaken), errors.Is(err, unix.EADDRNOTAVAIL):
		err = fmt.Errorf("%w: %w", reason.NoAddress.Because("it cannot use "+f.Service.String()), err)
	case errors.Is(err, context.DeadlineExceeded):
		err = reason.Timeout.Becausef("%v does not answer, or has no route to the egress addresses", f.Client)
	}
	return fd, err
}

func (w Worker) prepare(fd int) {
	if w.Pairs {
		sockets.PrepareForPair(fd)
	}
}

// Forbids reports whether a dial would fail for want of permission. One from the host needs none.
func (d Dialer) Forbids(w Worker, backend netip.AddrPort) bool {
	return d.Layout.Rows(backend.Addr()) > 0 && !d.isOnGateway(backend.Addr()) && !d.Allowed.allow(w, backend)
}

func (d Dialer) isOnGateway(addr netip.Addr) bool {
	_, found := d.Fleet().At(addr)
	return found || d.IsOwn(addr)
}

func (d Dialer) refuse(w Worker, f steering.Flow) reason.Reason {
	switch backend := f.Client; {
	case !d.Layout.Steers(f) || d.isOnGateway(backend.Addr()):
		// The egress addresses are every gateway's own, so its answers would never leave it.
		return reason.NoAddress.Becausef("the backend %v is on a gateway, which no egress address can reach", backend)
	case d.Forbids(w, backend):
		return reason.Other.Becausef("%s may not dial %v: add it to the agent's --allow-backend", w.User, backend)
	}
	return reason.Reason{}
}

// Refusal is what a worker is told of a dial that has made no leg.
func Refusal(why reason.Reason) *workerlink.Dialed {
	answer := &workerlink.Dialed{Reason: why.Text}
	switch why.Code {
	case reason.Moving, reason.Overload:
		answer.Refusal = workerlink.Dialed_MOVING
	case reason.NoAddress:
		answer.Refusal = workerlink.Dialed_NO_ADDRESS
	default:
		answer.Errno = uint32(errnoOf(why))
	}
	return answer
}

// errnoOf returns the error of connect that a reason quotes, or zero.
func errnoOf(why reason.Reason) unix.Errno {
	if why.Code == reason.Timeout {
		return unix.ETIMEDOUT
	}
	for _, errno := range []unix.Errno{unix.ECONNREFUSED, unix.ECONNRESET, unix.EHOSTUNREACH, unix.ENETUNREACH, unix.ETIMEDOUT} {
		if strings.HasSuffix(why.Text, errno.Error()) {
			return errno
		}
	}
	return 0
}
