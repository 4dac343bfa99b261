package repair

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/workerlink"
)

// maxIdleNurseries is enough for the restores that run at once, of a few kinds of socket. Like maxBrakes, it spares an agent with few descriptors.
var maxIdleNurseries = sync.OnceValue(func() int { return min(32, workerlink.DescriptorLimit()/64) })

// A nursery is a listener in repair mode, which its sockets inherit. So they end without a word, even if this process dies
// with one in the queue. Its address is not the host's, so only an order reaches it. One restore uses it at a time.
type nursery struct {
	fd, domain int
	address    [4]byte // or the end of one in 100::/64, which is never routed (RFC 6666)
	options    []Option
	congestion string
}

type nurseries struct {
	port uint16
	note func(listener int) error

	mu   sync.Mutex
	idle []*nursery // the latest last
	made uint32
}

// take returns one that passes on the snapshot's congestion control and heritable options, or nil.
func (ns *nurseries) take(domain int, s *Snapshot) *nursery {
	ns.mu.Lock()
	for i, n := range slices.Backward(ns.idle) {
		if n.domain == domain && n.congestion == s.Path.CongestionControl && n.passesOn(s.Options) {
			ns.idle = slices.Delete(ns.idle, i, i+1)
			ns.mu.Unlock()
			return n
		}
	}
	ns.made++
	n := &nursery{domain: domain, congestion: s.Path.CongestionControl}
	be.PutUint32(n.address[:], 240<<24|ns.made&(1<<24-1)) // which is reserved. A late order must not find a later nursery
	ns.mu.Unlock()

	for _, o := range s.Options {
		if o.known().heritable {
			n.options = append(n.options, Option{o.Level, o.Name, bytes.Clone(o.Value)})
		}
	}
	if !n.listen(ns.port, ns.note) {
		return nil
	}
	return n
}

func (ns *nurseries) putBack(n *nursery) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if ns.idle = append(ns.idle, n); len(ns.idle) > maxIdleNurseries() {
		ns.idle[0].close()
		ns.idle = slices.Delete(ns.idle, 0, 1)
	}
}

func (ns *nurseries) close() {
	for _, n := range ns.idle {
		n.close()
	}
	ns.idle = nil
}

func (n *nursery) passesOn(options []Option) bool {
	own := n.options
	for _, o := range options {
		if len(own) > 0 && own[0].equals(o) {
			own = own[1:]
		} else if o.known().heritable {
			return false
		}
	}
	return len(own) == 0
}

func (n *nursery) listen(port uint16, note func(int) error) bool {
	s := newSocket(n.domain)
	if n.fd = s.fd; s.err != nil {
		return false
	}
	address := netip.AddrFrom4(n.address)
	if a := n.address; n.domain == unix.AF_INET6 {
		address = netip.AddrFrom16([16]byte{1, 12: a[0], a[1], a[2], a[3]})
	}
	s.enterRepair()
	s.set(ipFreeBind, 1)
	s.check("binding", unix.Bind(s.fd, toSockaddr(netip.AddrPortFrom(address, port))))
	s.set(ipFreeBind, 0)
	s.set(soReuseAddr, 1) // in place of repair mode's, which lets a socket take any port
	s.applyOptions(n.options, false)
	s.tryWrite(tcpCongestion, []byte(n.congestion)) // it only tunes
	if s.err != nil || note(s.fd) != nil || unix.Listen(s.fd, 1) != nil {
		n.close()
		return false
	}
	return true
}

// accept returns -1 if no socket comes. Loopback nearly always makes it within the call that sends the order.
func (n *nursery) accept(patience time.Duration) int {
	for until := (time.Time{}); ; {
		fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(n.fd), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		if errno == 0 {
			return int(fd)
		}
		if until.IsZero() {
			until = time.Now().Add(patience)
		}
		if errno != unix.EAGAIN || time.Now().After(until) {
			return -1
		}
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(n.fd), Events: unix.POLLIN}}, 1)
	}
}

func (n *nursery) close() { _ = unix.Close(n.fd) }
