package fabric_test

import (
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/lab/balancer"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/machine"
)

const patience = time.Minute

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func boot(t testing.TB) machine.Machine {
	m := machine.Machine{Name: "test-" + rand.Text()[:10], Dir: t.TempDir()}
	t.Cleanup(func() { check(t, machine.Halt(m)) })
	check(t, m.Boot())
	return m
}

func newRouter(t testing.TB) fabric.Router {
	r := fabric.Router{Machine: boot(t)}
	check(t, r.Configure())
	return r
}

type node struct {
	fabric.Port
	machine machine.Machine
}

func plug(t testing.TB, r fabric.Router, p fabric.Port, local ...netip.Addr) node {
	n := node{p, boot(t)}
	check(t, r.Plug(p, n.machine, local...))
	return n
}

func (n node) listen(t testing.TB, addr netip.Addr, port uint16) (conn *net.UDPConn) {
	check(t, n.machine.Enter(func() (err error) {
		conn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(addr, port)))
		return err
	}))
	t.Cleanup(func() { conn.Close() })
	return conn
}

func send(t testing.TB, from, to *net.UDPConn, payload []byte) {
	t.Helper()
	_, err := from.WriteTo(payload, to.LocalAddr())
	check(t, err)
}

// arrives reports whether a datagram comes within the given time.
func arrives(conn *net.UDPConn, within time.Duration) bool {
	_ = conn.SetReadDeadline(time.Now().Add(within))
	_, err := conn.Read(make([]byte, 2000))
	return err == nil
}

// tunnelled is the payload of a tunnel's datagram whose inner packet is from src.
func tunnelled(src netip.Addr) []byte {
	payload := make([]byte, 8+60)
	inner := payload[8:]
	if src.Is4() {
		inner[0] = 0x45
		copy(inner[12:], src.AsSlice())
	} else {
		inner[0] = 0x60
		copy(inner[8:], src.AsSlice())
	}
	return payload
}

func TestCuts(t *testing.T) {
	t.Parallel()
	r := newRouter(t)
	gw := plug(t, r, fabric.Port{Name: "gw500", Zone: fabric.Gateways, Number: 500}, fabric.VIP4, fabric.VIP6)
	front := plug(t, r, fabric.Port{Name: "front1", Zone: fabric.Fronts, Number: 1})
	client := plug(t, r, fabric.Port{Name: "client7", Zone: fabric.Clients, Number: 7})
	other := fabric.Port{Zone: fabric.Clients, Number: 8}
	client4, client6 := client.Addr(), client.Addrs()[fabric.ClientAddrs]
	tunnel, fromFront := gw.listen(t, gw.Addr(), datapath.TunnelPort), front.listen(t, front.Addr(), 0)

	type cut = [2]fabric.Port
	gwClient, gwFront, frontClient := cut{gw.Port, client.Port}, cut{front.Port, gw.Port}, cut{client.Port, front.Port}
	packets := []struct {
		name      string
		from, to  *net.UDPConn
		payload   []byte
		droppedBy map[cut]bool
	}{
		{"reply from the IPv4 VIP", gw.listen(t, fabric.VIP4, 0), client.listen(t, client4, 0), nil, map[cut]bool{gwClient: true}},
		{"reply from the IPv6 VIP", gw.listen(t, fabric.VIP6, 0), client.listen(t, client6, 0), nil, map[cut]bool{gwClient: true}},
		{"client to front", client.listen(t, client4, 0), fromFront, nil, map[cut]bool{frontClient: true}},
		{"gateway to front", tunnel, fromFront, nil, map[cut]bool{gwFront: true}},
		{"tunnelled IPv4", fromFront, tunnel, tunnelled(client4), map[cut]bool{gwClient: true, gwFront: true}},
		{"tunnelled IPv6", fromFront, tunnel, tunnelled(client6), map[cut]bool{gwClient: true, gwFront: true}},
		{"tunnelled for another client", fromFront, tunnel, tunnelled(other.Addr()), map[cut]bool{gwFront: true}},
	}
	for _, c := range []cut{gwClient, gwFront, frontClient} {
		check(t, r.Cut(c[0], c[1]))
		for _, p := range packets {
			send(t, p.from, p.to, p.payload)
			if p.droppedBy[c] && arrives(p.to, 50*time.Millisecond) {
				t.Errorf("%s cut from %s: %s got through", c[0].Name, c[1].Name, p.name)
			} else if !p.droppedBy[c] && !arrives(p.to, patience) {
				t.Fatalf("%s cut from %s: %s was dropped", c[0].Name, c[1].Name, p.name)
			}
		}
		check(t, r.Heal(c[1], c[0]))
	}
}

func TestVIPsAreSpreadOverTheFronts(t *testing.T) {
	t.Parallel()
	r := newRouter(t)
	client := plug(t, r, fabric.Port{Name: "client1", Zone: fabric.Clients, Number: 1})
	a := plug(t, r, fabric.Port{Name: "front1", Zone: fabric.Fronts, Number: 1}, fabric.VIP4, fabric.VIP6)
	b := plug(t, r, fabric.Port{Name: "front2", Zone: fabric.Fronts, Number: 2}, fabric.VIP4, fabric.VIP6)
	check(t, r.Enter(func() error { return errors.Join(balancer.Prepare(a.Addr()), balancer.Prepare(b.Addr())) }))

	for vip, src := range map[netip.Addr]netip.Addr{fabric.VIP4: client.Addr(), fabric.VIP6: client.Addrs()[fabric.ClientAddrs]} {
		reached := make(chan string, 1)
		var service *net.UDPConn
		for _, front := range []node{a, b} {
			service = front.listen(t, vip, 7000)
			go func(conn *net.UDPConn) {
				for arrives(conn, time.Hour) {
					reached <- front.Name
				}
			}(service)
		}
		spread := func(fronts ...netip.Addr) map[string]int {
			check(t, r.Enter(func() error { return balancer.Route([]netip.Prefix{netip.PrefixFrom(vip, vip.BitLen())}, fronts) }))
			flows := map[string]int{}
			for range 64 {
				send(t, client.listen(t, src, 0), service, nil)
				select {
				case name := <-reached:
					flows[name]++
				case <-time.After(patience):
					t.Fatalf("a packet for %v reached no front", vip)
				}
			}
			return flows
		}
		if flows := spread(a.Addr(), b.Addr()); len(flows) != 2 {
			t.Errorf("%v over both fronts: %v", vip, flows)
		}
		if flows := spread(b.Addr()); flows[b.Name] != 64 {
			t.Errorf("%v over the second alone: %v", vip, flows)
		}
	}
}
