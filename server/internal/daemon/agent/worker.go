package agent

import (
	"net/netip"

	wl "github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// A worker is the link to one listener. Sending never blocks. A message to a
// worker that has left, or is nil, is lost like any other: the worker will say
// what it has suspended when it returns.
type worker struct {
	id      handoff.WorkerID
	link    host.Link
	pid     int
	uid     uint32
	user    string // as in an owner
	barred  bool   // by the WorkerPolicy
	forRoot bool   // the operator lets it take root's connections
	port    uint16
	proven  bool // it listens on port, for a VIP
	pairs   bool // it is a proxy, and gives each client one leg

	beaconless    bool
	wantsReceipts bool
	inherited     *repair.Inherited // its listener's options, or nil
}

// cookieBits is more than the kernel's counter of cookies will ever need.
const cookieBits = 48

// socketID puts the port into a socket's name, so that no worker can utter
// the name of another service's socket.
func socketID(port uint16, cookie uint64) handoff.SocketID {
	return handoff.SocketID(uint64(port)<<cookieBits | cookie&(1<<cookieBits-1))
}

func cookieOf(id handoff.SocketID) uint64 { return uint64(id) & (1<<cookieBits - 1) }

func (w *worker) send(m *wl.Message, fd int) {
	if w != nil {
		_ = w.link.Send(m, fd) // a failure closes the link, and its reader reports that
	}
}

func (w *worker) yield(id handoff.ID, u handoff.Urgency, sockets ...handoff.SocketID) {
	for _, s := range sockets {
		w.send(&wl.Message{Body: &wl.Message_Yield{Yield: &wl.Yield{
			Handoff: uint64(id), Socket: cookieOf(s),
			Unhurried: u == handoff.Unhurried, Patient: u == handoff.Awaited || u == handoff.Overdue, Overdue: u == handoff.Overdue,
		}}}, wl.NoFD)
	}
}

func (w *worker) adopt(id handoff.ID, sockets ...*socket) {
	for _, s := range sockets {
		for _, leg := range s.legs {
			m := legMessage(leg.id, leg.flow)
			m.Cargo, m.Ticket = leg.cargo, leg.ticket
			w.send(&wl.Message{Body: &wl.Message_Leg{Leg: m}}, leg.fd)
		}
		service, _ := s.service.MarshalText() // empty if it is zero
		w.send(&wl.Message{Body: &wl.Message_Adopt{Adopt: &wl.Adopt{
			Handoff: uint64(id), Socket: cookieOf(s.id),
			Client: s.flow.Client.String(), Service: s.flow.Service.String(),
			Cargo: s.cargo, Ticket: s.ticket, GroupService: string(service),
		}}}, s.fd)
	}
}

// resume takes verdicts of one handoff.
func (w *worker) resume(verdicts ...handoff.Verdict) {
	for _, v := range verdicts {
		resume := &wl.Resume{Handoff: uint64(v.Handoff), Socket: cookieOf(v.Socket), Epoch: uint32(v.Epoch)}
		w.send(&wl.Message{Body: &wl.Message_Resume{Resume: resume}}, wl.NoFD)
	}
}

// release takes loans of one handoff.
func (w *worker) release(receipt bool, loans ...handoff.Loan) {
	for _, l := range loans {
		w.send(&wl.Message{Body: &wl.Message_Release{Release: &wl.Release{Handoff: uint64(l.Handoff), Socket: cookieOf(l.Socket), Receipt: receipt}}}, wl.NoFD)
	}
}

func (w *worker) passReceipt(p handoff.PassReceipt) {
	if r := p.Receipt; w != nil && w.wantsReceipts {
		told := &wl.Receipt{Handoff: uint64(p.Handoff), Ended: uint32(r.Ended), Unconfirmed: uint32(r.Unconfirmed), Reason: r.Why.Text}
		w.send(&wl.Message{Body: &wl.Message_Receipt{Receipt: told}}, wl.NoFD)
	}
}

func (w *worker) tellVIPs(vips []netip.Addr) {
	told := &wl.Vips{Dials: true}
	for _, vip := range vips {
		told.Addresses = append(told.Addresses, vip.Unmap().String())
	}
	w.send(&wl.Message{Body: &wl.Message_Vips{Vips: told}}, wl.NoFD)
}

// evict is for a client that has ended, and reports whether w is a proxy, which may be keeping it for its leg's sake.
func (w *worker) evict(client handoff.SocketID) bool {
	if w == nil || !w.pairs {
		return false
	}
	w.send(&wl.Message{Body: &wl.Message_Evict{Evict: &wl.Evict{Socket: cookieOf(client)}}}, wl.NoFD)
	return true
}

func (w *worker) announceDrain() {
	w.send(&wl.Message{Body: &wl.Message_Draining{Draining: &wl.Draining{}}}, wl.NoFD)
}

func (w *worker) reject(why error) {
	w.send(&wl.Message{Body: &wl.Message_Rejected{Rejected: &wl.Rejected{Reason: why.Error()}}}, wl.NoFD)
}

func (w *worker) loan(handoffID, socket uint64) handoff.Loan {
	return handoff.Loan{Handoff: handoff.ID(handoffID), Worker: w.id, Socket: socketID(w.port, socket)}
}
