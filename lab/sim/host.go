package sim

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A machine is a gateway through all its lives.
type machine struct {
	*world
	label        string
	addr         netip.Addr
	current      *host // nil while it is off
	boots        uint64
	scrapped     bool          // it never boots again
	agentUntil   time.Duration // no agent starts before
	presentUntil time.Duration // the store counts its agent as in touch
	sighted      sighting
	paths
	silence
}

// A host is one incarnation of a machine.
type host struct {
	*machine
	self      steering.Peer
	gate      gate
	kernel    kernel
	agent     *agent // the latest, which may be dead
	workers   []*worker
	joined    bool // it has been in the store
	off       bool
	doomed    bool // off, or declared dying
	wasBlamed bool // it has been doomed, whatever the store has lost since
	buriedIn  int  // the generation of the store that says that it is dead

	unclaimed []sentence // on its name, while it has yet to hear that it has joined
}

// firstIncarnation is the one after fleet.NeverBooted.
const firstIncarnation = 2

func (w *world) addMachine(n int) {
	w.machines = append(w.machines, &machine{world: w, label: fmt.Sprint("gw", n), addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(n)})})
}

func (w *world) machineAt(addr netip.Addr) *machine { return w.machines[addr.As4()[3]-1] }

func (m *machine) boot() {
	if m.current != nil || m.scrapped {
		return
	}
	h := &host{machine: m, self: steering.Peer{Addr: m.addr, Incarnation: firstIncarnation + m.boots}}
	m.current, m.boots, m.frozenUntil = h, m.boots+1, 0
	m.logf("%v boots", h)
	h.openGate()
	h.startKernel()
	h.startAgent()
	for range 1 + m.dice.IntN(2) {
		h.startWorker()
	}
}

func (h *host) String() string { return fmt.Sprintf("%s.%d", h.label, h.self.Incarnation) }

// powerOff stops everything at once, without a packet or a word.
func (h *host) powerOff() {
	if h.off {
		return
	}
	h.logf("%v is off", h)
	h.off, h.doomed, h.current = true, true, nil
	h.agent.dead = true
	for _, w := range h.workers {
		w.dead = true
	}
}

func (w *world) running() []*host {
	var hosts []*host
	for _, m := range w.machines {
		if m.current != nil {
			hosts = append(hosts, m.current)
		}
	}
	return hosts
}
