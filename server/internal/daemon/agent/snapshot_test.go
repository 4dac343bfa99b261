package agent

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// A groupKernel has sockets whose descriptors and cookies are their peers' ports.
type groupKernel struct {
	host.Repair
	host.Descriptors
	host.Windows
	fails, givenUp int

	mu     sync.Mutex
	done   map[string][]int
	closed chan int
}

func flowFrom(port int) steering.Flow {
	return steering.NewFlow(netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), uint16(port)), netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(7000+port)))
}

func (k *groupKernel) note(what string, fd int) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if fd == k.fails {
		return errors.New("the kernel refused")
	}
	k.done[what] = append(k.done[what], fd)
	return nil
}

func (k *groupKernel) Dump(fd int, _ repair.DumpOptions) (*repair.Snapshot, error) {
	f := flowFrom(fd)
	return &repair.Snapshot{Local: f.Service, Remote: f.Client, Send: repair.Sender{Window: 1}, TimeWait: fd == 3}, k.note("dump", fd)
}

func (k *groupKernel) Restore(s *repair.Snapshot, _ time.Duration) (int, error) {
	return int(s.Remote.Port()), k.note("restore", int(s.Remote.Port()))
}

func (*groupKernel) Suspend(int) error                     { return nil }
func (*groupKernel) Unsuspend(int)                         {}
func (*groupKernel) Endangered(int) bool                   { return false }
func (*groupKernel) Frozen(int) bool                       { return true }
func (*groupKernel) LastDeparture(steering.Flow) time.Time { return time.Time{} }
func (*groupKernel) Cookie(fd int) (uint64, error)         { return uint64(fd), nil }
func (k *groupKernel) GivenUp(fd int, _ handoff.ID) bool   { return fd == k.givenUp }
func (k *groupKernel) Thaw(fd int) error                   { return k.note("thaw", fd) }
func (k *groupKernel) Discard(fd int) error                { return k.note("discard", fd) }

func (k *groupKernel) SpendCookie(f steering.Flow) error {
	return k.note("spend", int(f.Client.Port()))
}

func (k *groupKernel) Close(fds ...int) {
	for _, fd := range fds {
		_ = k.note("close", fd)
		k.closed <- fd
	}
}

func (*groupKernel) Ends(fd int) (local, remote netip.AddrPort, _ error) {
	return flowFrom(fd).Service, flowFrom(fd).Client, nil
}

func (k *groupKernel) ops() socketOps {
	k.done, k.closed = map[string][]int{}, make(chan int, 3)
	return socketOps{repair: k, fds: k, windows: k, tickets: newTicketKey([16]byte{}), errands: &errands{}}
}

func lentGroup(size int) (*socket, handoff.Conn) {
	var all []*socket
	var flows []steering.Flow
	for fd := 1; fd <= size; fd++ {
		flows = append(flows, flowFrom(fd))
		all = append(all, &socket{
			id: socketID(7001, uint64(fd)), fd: fd, flow: flowFrom(fd), fenced: true, owner: owner{name: "shop"}, cargo: &workerlink.Cargo{State: []byte{byte(fd)}},
		})
	}
	all[0].legs = all[1:]
	return all[0], handoff.Conn{Flow: flows[0], Legs: flows[1:]}
}

func TestEachSocketOfAGroupArrivesWithItsOwnCargo(t *testing.T) {
	ops := new(groupKernel).ops()
	lent, c := lentGroup(3)
	dumped := ops.dump(lent, repair.DumpOptions{})
	if c.Snapshot = dumped.Snapshot; !slices.Equal(dumped.TimeWaits, []steering.Flow{flowFrom(3)}) {
		t.Errorf("the dump gave %+v", dumped)
	}
	made, err := ops.restore(c, 0, false)
	if err != nil || len(made.legs) != 2 {
		t.Fatal(made, err)
	}
	for i, s := range made.group() {
		was := lent.group()[i]
		ticket, err := ops.tickets.open(uint64(s.fd), s.ticket)
		if s.id != was.id || s.flow != was.flow || s.owner != was.owner || !proto.Equal(s.cargo, was.cargo) || !ticket.adopted {
			t.Errorf("%+v came as %+v: %v", was, s, err)
		}
	}
	c.Service = netip.MustParseAddrPort("192.0.2.1:443")
	if r := restored(ops.restore(c, 0, false)); r.Socket != socketID(443, 1) || !slices.Equal(r.Legs, []handoff.SocketID{socketID(443, 2), socketID(443, 3)}) {
		t.Errorf("legs without their client came as %+v", r)
	}
}

func TestAGroupIsDumpedAndRestoredWholeOrNotAtAll(t *testing.T) {
	lent, c := lentGroup(3)
	c.Snapshot = new(groupKernel).ops().dump(lent, repair.DumpOptions{}).Snapshot
	for fails := 1; fails <= 3; fails++ {
		k := &groupKernel{fails: fails}
		if r := k.ops().dump(lent, repair.DumpOptions{}); !r.Failed.Given() || r.Snapshot != nil {
			t.Errorf("without socket %d, the dump gave %+v", fails, r)
		}
		if _, err := k.ops().restore(c, 0, false); err == nil || !slices.Equal(k.done["close"], k.done["restore"]) {
			t.Errorf("without socket %d, the restore did %v: %v", fails, k.done, err)
		}
	}
	for _, legs := range [][]steering.Flow{nil, {flowFrom(2)}, {flowFrom(2), flowFrom(4)}, {flowFrom(2), flowFrom(3), flowFrom(4)}} {
		c.Legs = legs
		if _, err := new(groupKernel).ops().restore(c, 0, false); err == nil {
			t.Errorf("it was restored, though the legs that are fenced are %v", legs)
		}
	}
}

func TestASuspendedGroupHasOneVerdict(t *testing.T) {
	for givenUp, want := range []string{"thaw", "discard", "discard", "discard"} {
		k := &groupKernel{givenUp: givenUp}
		lent, _ := lentGroup(3)
		loan := handoff.Loan{Handoff: 7, Worker: 1, Socket: lent.id}
		l := &loop{ops: k.ops(), suspended: map[handoff.Loan]*socket{loan: lent}}
		if err := l.resume(handoff.Resume{Handoff: 7, Verdicts: []handoff.Verdict{{Loan: loan}}}); err != nil {
			t.Fatal(err)
		}
		for range 3 {
			<-k.closed
		}
		if all := []int{1, 2, 3}; len(k.done) != 2 || !slices.Equal(k.done[want], all) || !slices.Equal(k.done["close"], all) {
			t.Errorf("with socket %d given up, it should %s them all, and did %v", givenUp, want, k.done)
		}
	}
}
