package repair

import (
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// An addressing is a way for a client to reach a listener.
type addressing struct {
	name        string
	client, vip netip.Addr
	listen      netip.Addr
	repairOnly  bool // no socket is born, as before Linux 6.9
}

var (
	ipv4   = addressing{"IPv4", netip.MustParseAddr("10.1.0.2"), netip.MustParseAddr("10.0.0.1"), netip.IPv4Unspecified(), false}
	ipv6   = addressing{"IPv6", netip.MustParseAddr("fd01::2"), netip.MustParseAddr("fd00::1"), netip.IPv6Unspecified(), false}
	mapped = addressing{"mapped", ipv4.client, ipv4.vip, netip.IPv6Unspecified(), false}
)

// addressings have each family both ways, where the kernel has both.
var addressings = sync.OnceValue(func() []addressing {
	if !kernelHasBirths() {
		return []addressing{ipv4, ipv6, mapped}
	}
	return []addressing{ipv4, ipv6, mapped, ipv4.repaired(), ipv6.repaired()}
})

func (a addressing) repaired() addressing {
	a.name, a.repairOnly = a.name+" repaired", true
	return a
}

const servicePort = 7000

func inEachFamily(t *testing.T, test func(*fleet)) {
	t.Parallel()
	for _, a := range addressings() {
		t.Run(a.name, func(t *testing.T) {
			t.Parallel()
			test(newFleet(t, a))
		})
	}
}

// A fleet is a client and two gateways. Connections start on the source.
type fleet struct {
	testing.TB
	addressing
	*network
	clientNode     *node
	source, target *gateway
}

func newFleet(t testing.TB, a addressing) *fleet {
	a.repairOnly = a.repairOnly || strings.HasPrefix(t.Name(), byRepairAlone)
	f := &fleet{TB: t, addressing: a, clientNode: newNode(t, a.client)}
	f.source, f.target = f.newGateway(), f.newGateway()
	f.network = newNetwork(t, f.clientNode, f.source.node, f.target.node)
	return f
}

// run lends the fleet to a subtest, since namespaces are slow to make.
func (f *fleet) run(name string, test func(*fleet)) {
	f.TB.(*testing.T).Run(name, func(t *testing.T) {
		lent := *f
		lent.TB = t
		lent.reset()
		test(&lent)
	})
}

// reset opens the way to the source, and forgets what earlier connections did.
func (f *fleet) reset() {
	// A repeat of the last FIN, its ACK and the reset for that belong to the earlier connection.
	for _, n := range []*node{f.clientNode, f.source.node, f.target.node, f.clientNode} {
		f.collect(n)
	}
	f.unfence(f.source)
	f.steer(f.source.node)
	f.with(func() { f.lose, f.resets = nil, 0 })
}

// sysctl changes a TCP setting until the test ends.
func (f *fleet) sysctl(n *node, name, value string) {
	var old []byte
	n.Do(func() (err error) {
		old, err = os.ReadFile("/proc/sys/net/ipv4/" + name)
		return err
	})
	n.Sysctl("net.ipv4."+name, value)
	f.Cleanup(func() { n.Sysctl("net.ipv4."+name, string(old)) })
}

func (f *fleet) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// eventually waits for something that must happen, however slow the machine.
func (f *fleet) eventually(what string, happened func() bool) {
	f.Helper()
	for deadline := time.Now().Add(30 * time.Second); !happened(); time.Sleep(200 * time.Microsecond) {
		if time.Now().After(deadline) {
			f.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (f *fleet) expect(what string, got, want any) {
	f.Helper()
	if got != want {
		f.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

// expectNear allows a tenth either way.
func (f *fleet) expectNear(what string, got, want uint32) {
	f.Helper()
	if got < want-want/10 || got > want+want/10 {
		f.Fatalf("%s: got %d, want about %d", what, got, want)
	}
}

func (f *fleet) service() netip.AddrPort { return netip.AddrPortFrom(f.vip, servicePort) }

// pawsDrops counts the segments that a node dropped for an old timestamp. Newer
// kernels count bare ACKs apart.
func (n *node) pawsDrops() (drops int) {
	n.Do(func() error {
		text, err := os.ReadFile("/proc/thread-self/net/netstat")
		if err != nil {
			return err
		}
		lines := strings.Split(string(text), "\n")
		names, values := strings.Fields(lines[0]), strings.Fields(lines[1])
		drops, err = strconv.Atoi(values[slices.Index(names, "PAWSEstab")])
		if i := slices.Index(names, "PAWSOldAck"); i >= 0 && err == nil {
			var acks int
			acks, err = strconv.Atoi(values[i])
			drops += acks
		}
		return err
	})
	return drops
}

// A gateway has a listener, a Host and a fence that refuses what it sends.
type gateway struct {
	*node
	*Host
	listener int
	verdict  *ebpf.Map
	fencedAt time.Time // zero while the fence is down
}

func (f *fleet) newGateway() *gateway {
	g := &gateway{node: newNode(f, f.vip)}
	g.Do(func() (err error) {
		if g.Host, err = Open(); err == nil && !f.repairOnly {
			err = startBirths(g.Host)
		}
		return err
	})
	f.Cleanup(func() { g.Close() })
	g.listener = f.listenOn(g.node, unix.IPPROTO_TCP, servicePort)
	f.attachFence(g)
	return g
}

func (f *fleet) openSocket(n *node, domain, protocol int) (fd int) {
	n.Do(func() (err error) {
		fd, err = unix.Socket(domain, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, protocol)
		return err
	})
	f.Cleanup(func() { unix.Close(fd) })
	return fd
}

func (f *fleet) listenOn(n *node, protocol int, port uint16) int {
	fd := f.openSocket(n, domainOf(f.listen), protocol)
	f.must(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	f.must(unix.Bind(fd, toSockaddr(netip.AddrPortFrom(f.listen, port))))
	f.must(unix.Listen(fd, 16))
	return fd
}

func (f *fleet) attachFence(g *gateway) {
	// TCP ends a socket that is refused 15 times. The gate stops refusing after a second, as package
	// datapath tests. This fence goes on, so that what is in flight does not depend on a test's speed.
	// Linux 6.12 turns the count into a time, which wraps in 32 bits if the socket counts microseconds.
	// Of 239 that leaves 34 minutes. Of 255 it leaves less than nothing, and the second timeout is the last.
	g.Sysctl("net.ipv4.tcp_retries2", "239")
	var err error
	g.verdict, err = ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: 4, MaxEntries: 1})
	f.must(err)
	f.Cleanup(func() { g.verdict.Close() })
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: asm.Instructions{
		asm.LoadMapValue(asm.R1, g.verdict.FD(), 0),
		asm.LoadMem(asm.R0, asm.R1, 0, asm.Word),
		asm.Return(),
	}})
	f.must(err)
	defer program.Close()
	// Not tcx, which holds up every namespace on the machine while it attaches.
	g.Run("tc", "qdisc", "add", "dev", "eth0", "clsact")
	g.Do(func() error {
		eth0, err := net.InterfaceByName("eth0")
		if err != nil {
			return err
		}
		egress := netlink.FilterAttrs{LinkIndex: eth0.Index, Parent: netlink.HANDLE_MIN_EGRESS, Protocol: unix.ETH_P_ALL}
		return netlink.FilterAdd(&netlink.BpfFilter{FilterAttrs: egress, Fd: program.FD(), DirectAction: true})
	})
}

const tcPass, tcDrop uint32 = 0, 2

func (f *fleet) fence(g *gateway) {
	if g.fencedAt.IsZero() {
		g.fencedAt = time.Now()
	}
	f.must(g.verdict.Put(uint32(0), tcDrop))
}

func (f *fleet) unfence(g *gateway) {
	g.fencedAt = time.Time{}
	f.must(g.verdict.Put(uint32(0), tcPass))
}
