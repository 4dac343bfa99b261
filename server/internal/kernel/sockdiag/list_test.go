package sockdiag

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

// The kernel resumes a dump by counting along a chain of its table, which may have lost a socket meanwhile.
func TestAListHasEverySocketThatOutlastsIt(t *testing.T) {
	parent := netnstest.New(t)
	parent.Sysctl("net.ipv4.tcp_child_ehash_entries", "128") // so that its chains are long
	parent.Do(func() error {
		if err := errors.Join(unix.Unshare(unix.CLONE_NEWNET), netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}})); err != nil {
			return err
		}
		table, err := Open()
		if err != nil {
			return err
		}
		defer table.Close()
		for round := range uint16(3) { // a message may happen to end with a chain
			if missed, err := table.listWhileHalfClose(7000 + 2000*round); missed > 0 || err != nil {
				t.Errorf("it lacks %d", missed)
				return err
			}
		}
		return nil
	})
}

func (c *Conn) listWhileHalfClose(firstPort uint16) (missed int, _ error) {
	lasting := map[netip.AddrPort]bool{}
	var doomed []net.Conn
	for i := range uint16(2000) {
		self := net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), firstPort+i))
		socket, err := net.DialTCP("tcp4", self, self)
		if err != nil {
			return 0, err
		}
		defer socket.Close()
		if err := socket.SetLinger(0); err != nil {
			return 0, err
		}
		if i%2 == 0 {
			lasting[self.AddrPort()] = true
		} else {
			doomed = append(doomed, socket)
		}
	}
	slices.Reverse(doomed)                    // the latest are first in their chains
	listed, err := c.list(connected, func() { // some go during each dump
		for _, socket := range doomed[:len(doomed)/8] {
			socket.Close()
		}
		doomed = doomed[len(doomed)/8:]
	})
	for _, s := range listed {
		delete(lasting, s.Local)
	}
	return len(lasting), err
}
