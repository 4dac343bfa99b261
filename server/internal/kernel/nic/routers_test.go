package nic

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

// A segment is a host, and a namespace that answers for its routers.
type segment struct {
	t             *testing.T
	host, routers *netnstest.Namespace
	neighbours    Neighbours
}

func newSegment(t *testing.T) *segment {
	t.Parallel()
	s := &segment{t: t, host: netnstest.New(t), routers: netnstest.New(t)}
	netnstest.Veth(s.host, "eth0", s.routers, "eth0")
	s.routers.IP("addr add 10.0.0.1/24 dev eth0", "addr add fd00::1/64 dev eth0 nodad")
	s.routers.Sysctl("net.ipv6.conf.eth0.keep_addr_on_down", "1")
	s.host.IP("addr add 10.0.0.9/24 dev eth0", "addr add fd00::9/64 dev eth0 nodad", "route add default via 10.0.0.1", "route add default via fd00::1")
	for _, ip := range []string{"ipv4", "ipv6"} {
		s.host.Sysctl("net."+ip+".neigh.eth0.base_reachable_time_ms", "3600000")
		s.host.Sysctl("net."+ip+".neigh.eth0.retrans_time_ms", "100")
	}
	s.host.Do(func() error {
		link, err := net.InterfaceByName("eth0")
		if err == nil {
			s.neighbours.Link = link.Index
		}
		return err
	})
	return s
}

func (s *segment) tend(cutOff bool) { s.host.Do(func() error { return s.neighbours.Tend(cutOff) }) }

func (s *segment) tendUntil(what string, cutOff bool, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); s.tend(cutOff) {
		if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting for %s:\n%s", what, s.host.Run("ip", "neigh"))
		}
	}
}

func (s *segment) resolicits() string {
	return strings.Join(strings.Fields(s.host.Run("cat", "/proc/sys/net/ipv4/neigh/eth0/mcast_resolicit", "/proc/sys/net/ipv6/neigh/eth0/mcast_resolicit")), " ")
}

func TestARouterThatReturnsWithAnotherAddressIsFound(t *testing.T) {
	const old, later = "02:00:00:00:00:01", "02:00:00:00:00:02"
	s := newSegment(t)
	s.tend(false)
	s.host.IP("neigh replace 10.0.0.1 dev eth0 nud reachable lladdr "+old, "neigh replace fd00::1 dev eth0 nud reachable lladdr "+old)
	s.routers.IP("link set eth0 down", "link set eth0 address "+later, "link set eth0 up")
	s.tendUntil("the new address", false, func() bool {
		return strings.Contains(s.host.Run("ip", "neigh", "show", "10.0.0.1"), later) && strings.Contains(s.host.Run("ip", "neigh", "show", "fd00::1"), later)
	})
}

func TestAHostWithTwoRoutersKeepsThemOnlyWhileNeitherAnswers(t *testing.T) {
	s := newSegment(t)
	s.host.IP("route replace default nexthop via 10.0.0.1 nexthop via 10.0.0.2", "route add default via fd00::2 metric 2000")
	s.routers.IP("addr del 10.0.0.1/24 dev eth0", "addr del fd00::1/64 dev eth0")
	s.tend(false)
	s.host.IP("neigh replace 10.0.0.1 dev eth0 nud reachable lladdr 02:00:00:00:00:01", "neigh replace fd00::1 dev eth0 nud reachable lladdr 02:00:00:00:00:01")
	for range 3 {
		if s.tend(true); s.resolicits() != "1000 1000" {
			t.Fatalf("in a cut it asks again %s times", s.resolicits())
		}
	}
	s.routers.IP("addr add 10.0.0.2/24 dev eth0", "addr add fd00::2/64 dev eth0 nodad")
	s.tendUntil("it to give up on the first", true, func() bool { return s.resolicits() == "0 0" })
}

func TestARouterOnAnotherLinkDoesNotCount(t *testing.T) {
	s := newSegment(t)
	netnstest.Veth(s.host, "eth1", s.routers, "eth1")
	s.host.IP("route add default via 10.1.0.1 dev eth1 onlink metric 2000", "route add default via fe80::1 dev eth1 metric 2000")
	if s.tend(false); s.resolicits() != "1000 1000" {
		t.Errorf("it asks again %s times", s.resolicits())
	}
}
