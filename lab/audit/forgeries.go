package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"
)

const (
	healthPort, tunnelPort = 7403, 7401
	strangersUID           = 12345 // a user who can log in, and no more
)

// forge makes an IPv4 packet. The first layer is TCP or UDP.
func forge(from, to netip.Addr, inside ...gopacket.SerializableLayer) []byte {
	ip := &layers.IPv4{Version: 4, TTL: 64, Flags: layers.IPv4DontFragment, SrcIP: from.AsSlice(), DstIP: to.AsSlice()}
	switch l := inside[0].(type) {
	case *layers.TCP:
		ip.Protocol, _ = layers.IPProtocolTCP, l.SetNetworkLayerForChecksum(ip)
	case *layers.UDP:
		ip.Protocol, _ = layers.IPProtocolUDP, l.SetNetworkLayerForChecksum(ip)
	}
	packet, options := gopacket.NewSerializeBuffer(), gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}
	if err := gopacket.SerializeLayers(packet, options, append([]gopacket.SerializableLayer{ip}, inside...)...); err != nil {
		panic(err)
	}
	return packet.Bytes()
}

// inject sends packets as they are from a namespace.
func (r *round) inject(netns string, packets ...[]byte) {
	r.check(inNamespace(netns, func() error {
		raw, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
		if err != nil {
			return err
		}
		defer unix.Close(raw)
		for _, p := range packets {
			err = errors.Join(err, unix.Sendto(raw, p, 0, &unix.SockaddrInet4{Addr: [4]byte(p[16:20])}))
		}
		return err
	}))
}

var counted = regexp.MustCompile(`packets (\d+)`)

// watch counts the packets that match at a hook, and then gives them to a rule. Each call of count starts again from zero.
func (r *round) watch(netns, hook, match, then string) (count func() int) {
	nft := func(commands string) []byte {
		res := r.run("ip", "netns", "exec", netns, "nft", commands)
		r.expect("audit", res.exit == 0, "nft: %s", res.stderr)
		return res.stdout
	}
	nft(fmt.Sprintf("add table ip watch; add counter ip watch seen; add chain ip watch passing { type filter hook %s priority 0; }; "+
		"add rule ip watch passing %s counter name seen %s", hook, match, then))
	return func() (n int) {
		if m := counted.FindSubmatch(nft("reset counter ip watch seen")); m != nil {
			n, _ = strconv.Atoi(string(m[1]))
		}
		return n
	}
}

// repeat calls f at each interval, in the background, until stop is called or three minutes have passed.
func repeat(interval time.Duration, f func()) (stop func()) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	var running sync.WaitGroup
	running.Go(func() {
		for f(); sleep(ctx, interval); {
			f()
		}
	})
	return func() { cancel(); running.Wait() }
}

// forgedChecks tries to set the fronts' health checks on one another. The router cuts any such loop short.
func forgedChecks(r *round) {
	seen := r.watch(r.lab.RouterNetns, "forward", "tcp sport 7403-7404 tcp dport 7403-7404", "limit rate over 100/second burst 100 packets drop")
	client, front1, front2 := r.lab.node("client1"), r.lab.node("front1").Addrs[0], r.lab.node("front2").Addrs[0]
	try := func(from, to netip.Addr, tcp layers.TCP) int {
		tcp.SrcPort, tcp.DstPort, tcp.Seq, tcp.Window = healthPort, healthPort, 1, 65535
		r.inject(client.Netns, forge(from, to, &tcp))
		time.Sleep(sec / 2)
		n := seen()
		r.expect("Q4", n < 10, "one packet from %v to %v (SYN %v, ACK %v, FIN %v) made %d", from, to, tcp.SYN, tcp.ACK, tcp.FIN, n)
		return n
	}
	r.expect("audit", try(client.Addrs[0], r.lab.VIP4, layers.TCP{SYN: true}) >= 2, "an honest health check got no answer")
	tryAll := func() {
		for _, ends := range [][2]netip.Addr{{r.lab.VIP4, r.lab.VIP4}, {front1, front2}, {front1, r.lab.VIP4}, {r.lab.VIP4, front1}} {
			for _, tcp := range []layers.TCP{{SYN: true}, {SYN: true, ACK: true}, {FIN: true, ACK: true}} {
				try(ends[0], ends[1], tcp)
			}
		}
	}
	r.steadily(func() {
		r.patch(tryAll)
		r.each("kill-agent", "front")
		tryAll()
		r.each("restart-agent", "front")
	})
}

// forgedACKs has a stranger speak for the clients of a gateway that has lost its power. They must be reset all the same.
func forgedACKs(r *round) {
	client, ack := r.lab.node("client1"), uint32(0)
	r.watch(client.Netns, "input", fmt.Sprintf("tcp dport >= %d", firstFloodPort), "drop")
	stop := repeat(sec/2, func() {
		var packets [][]byte
		ack += 100
		for i := range 100 { // enough that some are in the victim's buckets
			tcp := &layers.TCP{SrcPort: layers.TCPPort(firstFloodPort + i), DstPort: echoPort, ACK: true, Seq: 1, Ack: ack, Window: 65535}
			packets = append(packets, forge(client.Addrs[0], r.lab.VIP4, tcp))
		}
		r.inject(client.Netns, packets...)
	})
	defer stop()
	graceEnds(r)
	r.expectStates("Q5", "down", "gw2")
}

// forgedTunnels tunnels SYNs to the gates from everywhere that is not a member's datapath. None may be answered.
func forgedTunnels(r *round) {
	client, port := r.lab.node("client1"), uint16(firstFloodPort)
	answers := r.watch(client.Netns, "input", fmt.Sprintf("tcp dport >= %d tcp flags & syn == syn", firstFloodPort), "")
	datagrams := func(send func(to netip.Addr, payload []byte)) {
		for _, g := range gateways[:3] { // gw4 is to be removed
			for range 30 {
				port++
				syn := &layers.TCP{SrcPort: layers.TCPPort(port), DstPort: echoPort, SYN: true, Seq: 1, Window: 65535}
				send(r.lab.node(g).Addrs[0], append([]byte{1, 1, 0, 0, 0, 0, 0, 0}, forge(client.Addrs[0], r.lab.VIP4, syn)...))
			}
		}
	}
	// These have no tag. So one that gets as far as the check of that has passed every other.
	untagged := func() (n int) {
		states, _ := r.status()
		for _, g := range gateways[:3] {
			n += states[g].Counters["drop_bad_tag"]
		}
		return n
	}
	// The router can use any address. With a member's it must get that far, or the rest would prove nothing.
	answeredFrom := func(name string) int {
		var packets [][]byte
		datagrams(func(to netip.Addr, payload []byte) {
			packets = append(packets, forge(r.lab.node(name).Addrs[0], to, &layers.UDP{SrcPort: 50000, DstPort: tunnelPort}, gopacket.Payload(payload)))
		})
		r.inject(r.lab.RouterNetns, packets...)
		time.Sleep(sec)
		return answers()
	}
	tryUsers := func(names ...string) {
		for _, name := range names {
			r.check(asStranger(r.lab.node(name).Netns, func() error {
				udp, err := net.ListenUDP("udp4", nil)
				if err != nil {
					return err
				}
				datagrams(func(to netip.Addr, payload []byte) {
					_, _ = udp.WriteToUDPAddrPort(payload, netip.AddrPortFrom(to, tunnelPort)) // it may be refused
				})
				return udp.Close()
			}))
			time.Sleep(sec)
			n := answers()
			r.expect("Q6", n == 0, "%d SYNs were answered that a user of %s had tunnelled", n, name)
		}
	}
	port++
	r.inject(client.Netns, forge(client.Addrs[0], r.lab.VIP4, &layers.TCP{SrcPort: layers.TCPPort(port), DstPort: echoPort, SYN: true, Seq: 1, Window: 65535}))
	time.Sleep(sec)
	r.expect("audit", answers() > 0, "an honest SYN got no answer")
	r.expect("Q6", answeredFrom("gw4") == 0, "SYNs were answered that came from a member's address with no tag")
	r.persist("audit", "count the packets that had no tag", func() bool { return untagged() == 90 })
	stoppedSooner := func(who string, try func()) {
		before := untagged()
		try()
		time.Sleep(sec)
		r.expect("Q6", untagged() <= before, "only the tag stopped %s", who)
	}
	r.steadily(func() {
		r.patch(func() { stoppedSooner("a user", func() { tryUsers("client1", "store1", "front1", "gw2") }) })
		stoppedSooner("a user of a host that has just booted", func() { tryUsers("gw1") })
		before := untagged()
		r.fault("kill-agent gw2 & kill-agent front1")
		r.on("gw2", "nft", "flush ruleset")
		tryUsers("gw2", "front1")
		r.fault("restart-agent gw2 & restart-agent front1")
		r.expect("Q6", untagged() <= before, "only the tag stopped a user of a host with no daemon")
	})
	r.expect("D1", r.powerOff("gw4", ""), "drain gw4 failed in a healthy fleet")
	r.must("D7", "drain front3")
	r.fault("kill front3")
	for _, name := range []string{"gw4", "front3"} {
		r.persist("C17", "remove "+name, func() bool { return r.relay("remove "+name).exit == 0 })
		time.Sleep(5 * sec)
		stoppedSooner("the address of "+name+", after its removal", func() {
			n := answeredFrom(name)
			r.expect("Q6", n == 0, "%d SYNs were answered that came from the address of %s, 5 s after its removal", n, name)
		})
	}
	r.patch(func() {})
}

// asStranger is inNamespace with no privilege. The raw calls change only that thread, which then dies.
func asStranger(netns string, f func() error) error {
	return inNamespace(netns, func() error {
		for _, call := range []uintptr{unix.SYS_SETRESGID, unix.SYS_SETRESUID} {
			if _, _, errno := unix.RawSyscall(call, strangersUID, strangersUID, strangersUID); errno != 0 {
				return errno
			}
		}
		return f()
	})
}

// closedPorts calls, at the VIPs, on services of the fronts and gateways that nobody has opened to clients.
func closedPorts(r *round) {
	const private = 161
	for _, name := range append(r.named("front"), "gw2", "gw3", "gw4") {
		r.check(inNamespace(r.lab.node(name).Netns, func() error { return r.servePrivately(private) }))
	}
	answers := func(network string, at netip.Addr) bool {
		return inNamespace(r.lab.node("client1").Netns, func() error {
			if network == "udp" {
				return askByUDP(netip.AddrPortFrom(at, private))
			}
			c, err := net.DialTimeout(network, netip.AddrPortFrom(at, private).String(), sec/2)
			if err == nil {
				c.Close()
			}
			return err
		}) == nil
	}
	try := func() {
		for _, network := range []string{"udp", "tcp"} {
			r.expect("audit", answers(network, r.lab.node("front2").Addrs[0]), "a front's %s service does not answer at its own address", network)
			for _, vip := range []netip.Addr{r.lab.VIP4, r.lab.VIP6, r.lab.VIP4, r.lab.VIP6} {
				r.expect("Q7", !answers(network, vip), "%s port %d answers at %v", network, private, vip)
			}
		}
	}
	r.patch(try)
	r.must("D7", "drain front1") // so that another holds the VIPs
	r.patch(try)
	r.fault("kill-agent front2 & kill-agent front3 & kill-agent gw2")
	try()
}

// askByUDP takes an answer from any address, since a service need not answer from the one that was asked.
func askByUDP(to netip.AddrPort) error {
	c, err := net.ListenUDP("udp", nil)
	if err != nil {
		return err
	}
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(sec / 2))
	if _, err = c.WriteToUDPAddrPort([]byte("?"), to); err == nil {
		_, err = c.Read(make([]byte, 1))
	}
	return err
}

// servePrivately answers on a port of every address, by UDP and TCP, until the round ends.
func (r *round) servePrivately(port int) error {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{Port: port})
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, func() { tcp.Close() })
	udp, err := net.ListenUDP("udp", &net.UDPAddr{Port: port})
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, func() { udp.Close() })
	go func() {
		for b := make([]byte, 1); ; {
			_, from, err := udp.ReadFromUDP(b)
			if err != nil {
				return
			}
			_, _ = udp.WriteToUDP(b, from) // the caller sees any failure
		}
	}()
	return nil
}
