package agenttest

import (
	"cmp"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// A kernel is an [host.SocketTable], an [host.Repair] and an [host.Descriptors].
// The agent and the worker share its one table of descriptors.
type kernel struct {
	machine *machine

	mu               sync.Mutex
	fds              map[int]*socket
	beforeLocking    func()
	beforeDumping    func()
	beforeDiscarding func()
	beforeWaking     func() error
	endangered       func() bool
	unanswered       map[int]bool // what Endangered last said of each descriptor
	serial           int          // the last descriptor or cookie
}

type socket struct {
	cookie     uint64
	flow       steering.Flow // zero if it listens
	unsent     []byte
	state      socketState
	departs    time.Time // when its last segment leaves the link's queue
	patient    bool      // its timeouts are suspended
	unbindable bool
	dumping    bool
	noted      bool // as given up
}

type socketState uint8

const (
	running socketState = iota
	frozen
	dormant
	destroyed
)

func newKernel(m *machine) *kernel { return &kernel{machine: m, fds: map[int]*socket{}} }

// lock is for "defer k.lock()()".
func (k *kernel) lock() (unlock func()) {
	k.mu.Lock()
	return k.mu.Unlock
}

// open returns a new descriptor for s.
func (k *kernel) open(s *socket) int {
	defer k.lock()()
	k.serial++
	s.cookie = cmp.Or(s.cookie, uint64(k.serial))
	k.fds[k.serial] = s
	return k.serial
}

func (k *kernel) dup(fd int) int {
	if fd == workerlink.NoFD {
		return fd
	}
	unlock := k.lock()
	s := k.at(fd)
	unlock()
	return k.open(s)
}

// at needs the lock.
func (k *kernel) at(fd int) *socket {
	if k.fds[fd] == nil {
		k.fail("descriptor %d is used after it was closed", fd)
		return &socket{state: destroyed}
	}
	return k.fds[fd]
}

func (k *kernel) peek(fd int) socket { defer k.lock()(); return *k.at(fd) }

func (k *kernel) fail(format string, args ...any) {
	g := k.machine.gateway
	g.fleet.t.Errorf("on %s, %s", g.Name, fmt.Sprintf(format, args...))
}

func (k *kernel) Close(fds ...int) {
	defer k.lock()()
	for _, fd := range fds {
		k.at(fd)
		delete(k.fds, fd)
	}
}

func (k *kernel) ForbidBind(fd int) error {
	defer k.lock()()
	k.at(fd).unbindable = true
	return nil
}

func (k *kernel) ProveNoBind(fd int) error                     { return k.ForbidBind(fd) }
func (k *kernel) Cookie(fd int) (uint64, error)                { return k.peek(fd).cookie, nil }
func (k *kernel) GivenUp(fd int, _ handoff.ID) bool            { return k.peek(fd).state == destroyed }
func (*kernel) NoteCommitted(handoff.ID) error                 { return nil }
func (*kernel) NoteLeftBehind(handoff.ID, uint64) error        { return nil }
func (*kernel) ListenerAddr(int) (netip.AddrPort, bool, error) { return Service, false, nil }
func (*kernel) Owner(int) uint32                               { return 0 }
func (*kernel) NoteListener(int)                               {}
func (*kernel) DeclineFastOpen(int)                            {}
func (*kernel) CheckNamespace(int) error                       { return nil }
func (*kernel) Chown(int, uint32)                              {}
func (*kernel) SentCookies() (bool, error)                     { return false, nil }
func (*kernel) ChooseByBucket(int, uint16) error               { return nil }
func (*kernel) Runs(int) bool                                  { return false }
func (*kernel) Abstracts() ([]sockdiag.Abstract, error)        { return nil, nil }

func (k *kernel) List() (all []sockdiag.Socket, _ error) {
	defer k.lock()()
	seen := map[*socket]bool{}
	for _, s := range k.fds {
		if s.flow.Client.IsValid() && s.state != destroyed && !seen[s] {
			all, seen[s] = append(all, sockdiag.Socket{Local: s.flow.Service, Remote: s.flow.Client, State: sockdiag.Connected}), true
		}
	}
	return all, nil
}

func (k *kernel) Connections() ([]sockdiag.Socket, error) { return k.List() }

func (*kernel) ListenerAddrs() ([]netip.AddrPort, error) { return nil, nil }

func (*kernel) AwaitingAccept() ([]sockdiag.AcceptQueue, error) { return nil, nil }

func (k *kernel) Lookup(local, remote netip.AddrPort) (sockdiag.State, error) {
	defer k.lock()()
	if k.find(steering.NewFlow(remote, local)) == nil {
		return sockdiag.None, nil
	}
	return sockdiag.Connected, nil
}

func (k *kernel) Observe(local, remote netip.AddrPort) (sockdiag.State, uint32, error) {
	state, err := k.Lookup(local, remote)
	return state, 0, err
}

func (k *kernel) Pick(local, remote netip.AddrPort) (sockdiag.Victim, error) {
	defer k.lock()()
	s := cmp.Or(k.find(steering.NewFlow(remote, local)), &socket{})
	return sockdiag.Victim{Cookie: s.cookie, Destroy: func() error {
		k.awaitSocketLock()
		defer k.lock()()
		s.state = destroyed
		return nil
	}}, nil
}

func (k *kernel) PickUnfenced(local, remote netip.AddrPort) (sockdiag.Victim, error) {
	return k.Pick(local, remote)
}

// find needs the lock.
func (k *kernel) find(f steering.Flow) *socket {
	for _, s := range k.fds {
		if s.flow == f && s.state != destroyed {
			return s
		}
	}
	return nil
}
