package agent

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/handoff"
	"github.com/tidewater/relay/internal/steering"
	"github.com/tidewater/relay/internal/workerlink"
)

// hear passes a worker's next message to the loop. It runs outside the loop.
func (l *loop) hear(w *worker) error {
	m, fd, err := w.link.Receive()
	if err != nil {
		return err
	}
	switch body := m.Body.(type) {
	case *workerlink.Message_Opened:
		return l.hearOpened(w, body.Opened)
	case *workerlink.Message_Closed:
		l.post(handoff.Closed{Worker: w.id, Socket: socketID(w.port, body.Closed.Socket)})
	case *workerlink.Message_Ready:
		l.post(handoff.Ready{Worker: w.id})
	case *workerlink.Message_Retire:
		l.post(handoff.Retiring{Worker: w.id})
	case *workerlink.Message_Adopted:
		l.post(handoff.Answered{Loan: w.loan(body.Adopted.Handoff, body.Adopted.Socket)})
	case *workerlink.Message_Declined:
		d := body.Declined
		l.post(handoff.Answered{Loan: w.loan(d.Handoff, d.Socket), Declined: cmp.Or(d.Reason, "its worker declined")})
	case *workerlink.Message_Yielded:
		y := body.Yielded
		l.post(handoff.Answered{Loan: w.loan(y.Handoff, y.Socket), Size: int(min(y.Size, math.MaxInt32))})
	case *workerlink.Message_Done:
		l.do(func() { l.heard(w.id, body.Done.Request, body.Done) })
	case *workerlink.Message_Parked:
		p := body.Parked
		l.post(handoff.Parked{Loan: w.loan(p.Handoff, p.Socket), Adopted: p.Adopted})
	default:
		if fd != workerlink.NoFD {
			unix.Close(fd)
		}
		return fmt.Errorf("a worker may not send %T", body)
	}
	return nil
}

func (l *loop) hearOpened(w *worker, o *workerlink.Opened) error {
	client, clientErr := netip.ParseAddrPort(o.Client)
	service, serviceErr := netip.ParseAddrPort(o.Service)
	if err := errors.Join(clientErr, serviceErr); err != nil {
		return fmt.Errorf("malformed Opened: %w", err)
	}
	// Connections to the host's own addresses, such as health checks, never move.
	if flow := steering.NewFlow(client, service); l.layout.Steers(flow) {
		l.post(handoff.Opened{Worker: w.id, Socket: socketID(w.port, o.Socket), Flow: flow, Epoch: steering.Epoch(o.Epoch)})
	}
	return nil
}
