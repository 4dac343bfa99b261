package agenttest

import (
	"fmt"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/repair"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// The kernel as an [host.Repair].

func (k *kernel) Inspect(fd int) (repair.Identity, error) {
	s := k.peek(fd)
	if s.state == destroyed {
		return repair.Identity{}, repair.ErrClosed
	}
	return repair.Identity{Cookie: s.cookie, Local: s.flow.Service, Remote: s.flow.Client, Queued: len(s.unsent)}, nil
}

func (k *kernel) Ends(fd int) (local, remote netip.AddrPort, _ error) {
	flow := k.peek(fd).flow
	return flow.Service, flow.Client, nil
}

func (*kernel) ListUnmovable(func(sockdiag.Socket, error)) error { return nil }

func (*kernel) ReadInherited(int) *repair.Inherited { return nil }

func (k *kernel) Dump(fd int, _ repair.DumpOptions) (*repair.Snapshot, error) {
	s := k.peek(fd)
	if s.state == destroyed {
		return nil, repair.ErrClosed
	}
	if k.machine.gate.canSend(s.flow) {
		k.fail("%v is dumped before it is fenced", s.flow)
	}
	if !s.unbindable {
		k.fail("%v is dumped while its worker could bind it", s.flow)
	}
	unlock := k.lock()
	before, own := k.beforeDumping, k.at(fd)
	own.dumping = true
	defer func() { defer k.lock()(); own.dumping = false }()
	if unlock(); before != nil {
		before()
	}
	return &repair.Snapshot{Local: s.flow.Service, Remote: s.flow.Client, Send: repair.Sender{Data: s.unsent}}, k.become(fd, frozen)
}

func (k *kernel) Restore(snap *repair.Snapshot, _ time.Duration) (int, error) {
	local, remote := snap.Ends()
	if state, _ := k.Lookup(local, remote); state != sockdiag.None {
		return workerlink.NoFD, syscall.EADDRNOTAVAIL
	}
	return k.open(&socket{flow: steering.NewFlow(remote, local), unsent: snap.Send.Data, state: dormant}), nil
}

func (*kernel) Born() uint64 { return 0 }

func (k *kernel) Activate(fd int, _ *repair.Snapshot) error {
	flow := k.peek(fd).flow
	for _, other := range k.machine.gateway.fleet.Gateways {
		if m := other.machine.Load(); m != k.machine && m.gate.canSend(flow) {
			k.fail("%v is activated while %s can still send", flow, other.Name)
		}
	}
	return k.wake(fd)
}

func (k *kernel) ActivateResting(fd int, s *repair.Snapshot) error { return k.Activate(fd, s) }

func (k *kernel) wake(fd int) error {
	unlock := k.lock()
	before := k.beforeWaking
	if unlock(); before != nil {
		if err := before(); err != nil {
			return err
		}
	}
	return k.become(fd, running)
}

// BeforeWaking has f run before each activation or thaw, which fails if f does.
func (g *Gateway) BeforeWaking(f func() error) {
	k := g.machine.Load().kernel
	defer k.lock()()
	k.beforeWaking = f
}

func (k *kernel) Thaw(fd int) error    { return k.wake(fd) }
func (k *kernel) Frozen(fd int) bool   { return k.peek(fd).state == frozen }
func (k *kernel) Queued(fd int) bool   { return time.Now().Before(k.peek(fd).departs) }
func (*kernel) ForgedQueued() bool     { return false }
func (k *kernel) Suspend(fd int) error { k.setPatient(fd, true); return nil }
func (k *kernel) Unsuspend(fd int)     { k.setPatient(fd, false) }

func (*kernel) Prompt(steering.Opening, time.Duration) {}

func (*kernel) Poke(_, _ netip.AddrPort) {}

func (*kernel) Unanswered() ([]sockdiag.Socket, error) { return nil, nil }

func (*kernel) RepeatSYN(_, _ netip.AddrPort, _ uint32) error { return nil }

func (k *kernel) Endangered(fd int) bool {
	defer k.lock()()
	if k.endangered != nil {
		k.unanswered[fd] = k.endangered()
	}
	return k.unanswered[fd]
}

// OnEndangered has f answer whenever the agent asks whether a socket's user timeout is about to end it.
func (g *Gateway) OnEndangered(f func() bool) {
	k := g.machine.Load().kernel
	defer k.lock()()
	k.endangered, k.unanswered = f, map[int]bool{}
}

func (k *kernel) awaitSocketLock() {
	unlock := k.lock()
	before := k.beforeLocking
	if unlock(); before != nil {
		before()
	}
}

func (k *kernel) setPatient(fd int, patient bool) {
	k.awaitSocketLock()
	defer k.lock()()
	if !patient && k.unanswered[fd] {
		k.fail("the timeouts of descriptor %d run before its client has answered", fd)
	}
	k.at(fd).patient = patient
}

// BeforeLocking has f run first whenever the agent destroys a socket, or suspends its timeouts or lets them run. Each takes the socket's lock.
func (g *Gateway) BeforeLocking(f func()) {
	k := g.machine.Load().kernel
	defer k.lock()()
	k.beforeLocking = f
}

// BeforeDumping is BeforeLocking for each dump.
func (g *Gateway) BeforeDumping(f func()) {
	k := g.machine.Load().kernel
	defer k.lock()()
	k.beforeDumping = f
}

func (k *kernel) Discard(fd int) error {
	unlock := k.lock()
	before := k.beforeDiscarding
	if unlock(); before != nil {
		before()
	}
	return k.become(fd, destroyed)
}

// BeforeDiscarding is BeforeLocking for each discard.
func (g *Gateway) BeforeDiscarding(f func()) {
	k := g.machine.Load().kernel
	defer k.lock()()
	k.beforeDiscarding = f
}

func (k *kernel) NoteGivenUp(cookie uint64) error {
	defer k.lock()()
	for _, s := range k.fds {
		s.noted = s.noted || uint32(s.cookie) == uint32(cookie)
	}
	return nil
}

// Unfenced counts the frozen sockets that only their routes keep from sending.
func (g *Gateway) Unfenced() (n int) {
	k := g.machine.Load().kernel
	defer k.lock()()
	for _, s := range k.fds {
		if s.state == frozen && !s.noted {
			n++
		}
	}
	return n
}

// Frozen counts the descriptors of frozen sockets, and those among them whose timeouts are running.
func (g *Gateway) Frozen() (all, impatient int) {
	k := g.machine.Load().kernel
	defer k.lock()()
	for _, s := range k.fds {
		if s.state != frozen {
			continue
		}
		if all++; !s.patient {
			impatient++
		}
	}
	return all, impatient
}

func (k *kernel) become(fd int, state socketState) error {
	defer k.lock()()
	if s := k.at(fd); s.state != destroyed {
		s.state = state
	}
	return nil
}

// Reshape gives every frozen socket another port, as its worker could. What it returns fails until all have been discarded.
func (g *Gateway) Reshape(port uint16) (discarded func() error) {
	k := g.machine.Load().kernel
	defer k.lock()()
	var reshaped []*socket
	for _, s := range k.fds {
		if s.state == frozen {
			s.flow.Service, reshaped = netip.AddrPortFrom(s.flow.Service.Addr(), port), append(reshaped, s)
		}
	}
	return func() error {
		defer k.lock()()
		if i := slices.IndexFunc(reshaped, func(s *socket) bool { return s.state != destroyed }); i >= 0 {
			return fmt.Errorf("%v lives on", reshaped[i].flow)
		}
		return nil
	}
}
