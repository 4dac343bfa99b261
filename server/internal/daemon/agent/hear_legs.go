package agent

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The core does not import the worker protocol, so this compiles only if they agree.
var _ [handoff.MaxLegs]struct{} = [workerlink.MaxLegs]struct{}{}

func (s *reader) hearDial(w *worker, d *workerlink.Dial) error {
	backend, err := parseBackend(d.Backend)
	if err != nil {
		return fmt.Errorf("malformed Dial: %w", err)
	}
	s.post(handoff.Dial{Worker: w.id, Request: d.Request, Socket: socketID(w.port, d.Socket), Backend: backend})
	return nil
}

func parseBackend(text string) (netip.AddrPort, error) {
	backend, err := netip.ParseAddrPort(text)
	return netip.AddrPortFrom(backend.Addr().Unmap().WithZone(""), backend.Port()), err
}

// lent returns the group that w has sent as e.
func (w *worker) lent(e *workerlink.Entry) *socket {
	s := &socket{id: socketID(w.port, e.Socket), fd: e.FD, user: w.uid, cargo: e.Cargo, ticket: e.Ticket}
	if e.InPlace {
		s.fd, s.kept, s.keepAlive = workerlink.NoFD, true, e.KeepAlive
	}
	for i := range e.Legs {
		s.legs = append(s.legs, w.lent(&e.Legs[i]))
	}
	return s
}

// addLegs completes the report of a group. Only a leg may have a port that is not its worker's.
func (s *reader) addLegs(report *handoff.Opened, w *worker, o *workerlink.Opened) (err error) {
	for _, leg := range o.Legs {
		flow, err := parseFlow(leg.Backend, leg.Egress)
		if err != nil || !s.layout.IsLeg(flow) {
			return fmt.Errorf("%q to %q is not from an egress address", leg.Egress, leg.Backend)
		}
		report.Legs = append(report.Legs, handoff.Leg{Socket: socketID(w.port, leg.Socket), Flow: flow})
	}
	if o.GroupService != "" && s.layout.IsLeg(report.Flow) {
		report.Service, err = netip.ParseAddrPort(o.GroupService)
	}
	return err
}

// mayServe reports whether f could be a connection of a worker for port.
func (s *workerServer) mayServe(port uint16, f steering.Flow) bool {
	return f.Service.Port() == port || s.layout.IsLeg(f)
}

// compareGroups returns why what a worker has lent is not what it was asked for.
func compareGroups(asked, lent []*socket) error {
	switch {
	case len(lent) < len(asked): // its Closed is on its way
		return reason.Closed.Because("a connection to a backend was closed")
	case !slices.EqualFunc(asked, lent, func(a, b *socket) bool { return a.id == b.id && (a.flow == b.flow || b.kept) }):
		return errAnotherSocket
	}
	return nil
}

func parseFlow(remote, local string) (steering.Flow, error) {
	client, clientErr := netip.ParseAddrPort(remote)
	service, serviceErr := netip.ParseAddrPort(local)
	return steering.NewFlow(client, service), errors.Join(clientErr, serviceErr)
}

func legMessage(id handoff.SocketID, f steering.Flow) *workerlink.Leg {
	return &workerlink.Leg{Socket: cookieOf(id), Backend: f.Client.String(), Egress: f.Service.String()}
}
