package nic

import (
	"errors"
	"maps"
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

// stack makes top, a macvlan on a bridge of eth0, and returns its index. Beside them is eth1.
func stack(t *testing.T) (ns *netnstest.Namespace, top int) {
	ns = netnstest.New(t)
	ns.IP("link add br0 type bridge", "link add eth0 master br0 txqueuelen 100 type veth peer name eth1", "link add top link br0 type macvlan")
	ns.Do(func() error {
		link, err := net.InterfaceByName("top")
		if err == nil {
			top = link.Index
		}
		return err
	})
	return ns, top
}

func TestLROIsSwitchedOffAllTheWayDownOrRefused(t *testing.T) {
	const other = 1 << 7
	ns, top := stack(t)
	flags, stuck := map[string]uint32{"eth0": flagLRO | other, "eth1": flagLRO}, false
	kernel := ethtool
	t.Cleanup(func() { ethtool = kernel })
	ethtool = func(device string, command, argument uint32) (uint32, error) {
		if command == unix.ETHTOOL_SFLAGS && !stuck {
			flags[device] = argument
		}
		return flags[device], nil
	}
	disable := func() (changed bool, err error) {
		ns.Do(func() error { changed, err = DisableLRO(top); return nil })
		return changed, err
	}

	if changed, err := disable(); !changed || err != nil || !maps.Equal(flags, map[string]uint32{"eth0": other, "eth1": flagLRO}) {
		t.Errorf("changed=%v, error %v, flags %v", changed, err, flags)
	}
	if changed, err := disable(); changed || err != nil {
		t.Errorf("again: changed=%v, error %v", changed, err)
	}
	flags["eth0"], stuck = flagLRO, true
	if _, err := disable(); err == nil || !strings.Contains(err.Error(), "cannot be switched off on eth0") {
		t.Errorf("error %v", err)
	}
}

func TestOnlyAFIFOThatNobodyChoseIsReplaced(t *testing.T) {
	const tbf, htb = "qdisc add dev eth0 root handle 1: tbf rate 1mbit burst 4k latency 1s", "qdisc add dev eth0 root handle 1: htb default 3"
	tree := []string{
		htb, "class add dev eth0 parent 1: classid 1:1 htb rate 2mbit",
		"class add dev eth0 parent 1:1 classid 1:2 htb rate 1mbit", "class add dev eth0 parent 1:1 classid 1:3 htb rate 1mbit",
	}
	for name, c := range map[string]struct {
		tc             []string
		replaced, left int
	}{
		"no limit":          {nil, 0, 0},
		"tbf":               {[]string{tbf}, 1, 0},
		"tbf, with a child": {[]string{tbf, "qdisc add dev eth0 parent 1:1 bfifo"}, 0, 1},
		"htb":               {tree, 2, 0},
		"htb, with a child": {append(tree, "qdisc add dev eth0 parent 1:2 pfifo"), 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			ns, top := stack(t)
			for _, command := range c.tc {
				ns.Run("tc", strings.Fields(command)...)
			}
			var changed bool
			var left []FIFO
			ns.Do(func() (err error) { changed, err = HeedPriorities(top); return err })
			ns.Do(func() (err error) { left, err = FIFOs(top); return err })
			qdiscs := ns.Run("tc", "qdisc", "show", "dev", "eth0")
			if changed != (c.replaced > 0) || strings.Count(qdiscs, "pfifo_fast") != c.replaced || len(left) != c.left {
				t.Errorf("changed=%v, %d FIFOs are left, and:\n%s", changed, len(left), qdiscs)
			}
		})
	}
}

func TestAddrsHasBothFamiliesAndOnlyThisEndOfALink(t *testing.T) {
	ns, top := stack(t)
	ns.IP("address add 192.0.2.1 peer 192.0.2.2 dev top", "address add 2001:db8::1/64 dev top")
	ns.Do(func() error {
		index, noLink := Index("top")
		addrs, err := Addrs()
		got := map[string]int{}
		for _, a := range addrs {
			if a.IP.IsGlobalUnicast() {
				got[a.IP.String()] = a.LinkIndex
			}
		}
		if want := map[string]int{"192.0.2.1": top, "2001:db8::1": top}; index != top || !maps.Equal(got, want) {
			t.Errorf("link %d, and %v; want %v", index, got, want)
		}
		return errors.Join(noLink, err)
	})
}
