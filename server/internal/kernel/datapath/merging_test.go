package datapath

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// merge has the gateway's link merge what it gets, as a card does. A batch ends at a push, or after a pause.
func (h *host) merge(g *Gate) {
	h.router.Run("ethtool", "-K", h.port(), "tx", "off", "gso", "off")
	h.Run("ethtool", "-K", "eth0", "gro", "on")
	h.setGROPause(200_000)
	h.Do(g.keepMerging)
}

func (h *host) setGROPause(nanoseconds int) {
	h.Run("unshare", "-m", "sh", "-c", "mount -t sysfs sys /sys && echo "+strconv.Itoa(nanoseconds)+" >/sys/class/net/eth0/gro_flush_timeout")
}

// wire returns a way to put frames on the host's link as a card would, with nothing in the kernel that says where their headers are.
func (h *host) wire() (send func(packet []byte)) {
	var fd int
	var port, eth0 *net.Interface
	h.Do(func() (err error) { eth0, err = net.InterfaceByName("eth0"); return err })
	h.router.Do(func() (err error) {
		if port, err = net.InterfaceByName(h.port()); err == nil {
			fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
		}
		return err
	})
	h.t.Cleanup(func() { unix.Close(fd) })
	return func(packet []byte) {
		must(h.t, unix.Sendto(fd, frame(eth0.HardwareAddr, port.HardwareAddr, packet), 0, &unix.SockaddrLinklayer{Ifindex: port.Index}))
	}
}

// tunnelled returns a way to await the next packet that the gateway tunnels.
func (h *host) tunnelled() (next func() []byte) {
	var fd int
	h.router.Do(func() error {
		port, err := net.InterfaceByName(h.port())
		if err != nil {
			return err
		}
		const ipv4 = unix.ETH_P_IP >> 8 // in network order
		if fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
		return unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: ipv4, Ifindex: port.Index})
	})
	h.t.Cleanup(func() { unix.Close(fd) })
	return func() []byte {
		for buf := make([]byte, 1<<16); ; {
			if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(patience.Milliseconds())); n == 0 {
				h.t.Fatalf("no packet came: %v", err)
			}
			if n, _, _ := unix.Recvfrom(fd, buf, unix.MSG_DONTWAIT); n > TunnelOverhead && buf[9] == unix.IPPROTO_UDP && buf[versionOffset] < 0x80 {
				return buf[:n]
			}
		}
	}
}

const piece = 1000

// stream returns segments that TCP would merge. The last is pushed.
func stream(f steering.Flow, n int) (segments [][]byte) {
	for i := range n {
		tcp := layers.TCP{ACK: true, PSH: i == n-1, Seq: uint32(1 + i*piece), Ack: 1, Window: 100}
		segments = append(segments, segment(f.Client, f.Service, tcp, bytes.Repeat([]byte{byte(i)}, piece)))
	}
	return segments
}

// mergingGate waits long enough for a test's next packet, however busy the machine is.
func mergingGate(t *testing.T, r steering.Route) (*host, *Gate) {
	h := loneHost(t, gateAddr)
	g := h.openGate()
	must(t, g.SetMember(frontAddr, true))
	must(t, g.SetKeys(sealing))
	routeAll(g, r)
	h.merge(g)
	h.setGROPause(2e9)
	return h, g
}

// A veth merges only within one jiffy for certain, so these tests look at the largest batch of several.
func TestAMergedBatchIsHeldAndForwardedWhole(t *testing.T) {
	onward := steering.Route{Kind: steering.Forward, Epoch: 3, Peer: otherPeer}
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		h, g := mergingGate(t, onward)
		send, next := h.wire(), h.tunnelled()
		segments := stream(flow, 8)
		sendAll := func() {
			for _, s := range segments {
				send(fromFront.sealed(sealing.Send, flow, s))
			}
		}
		wantAll := func(hops uint8, epoch steering.Epoch) {
			t.Helper()
			var seen [8]bool
			for range segments {
				got := next()
				inner := gopacket.NewPacket(got[TunnelOverhead:], map[bool]gopacket.LayerType{true: layers.LayerTypeIPv4, false: layers.LayerTypeIPv6}[flow == flow4], gopacket.Default)
				tcp := inner.TransportLayer().(*layers.TCP)
				must(t, tcp.SetNetworkLayerForChecksum(inner.NetworkLayer()))
				i := tcp.Seq / piece
				if err, wrong := inner.VerifyChecksums(); err != nil || len(wrong) > 0 || seen[i] || !bytes.Equal(tcp.Payload, segments[i][len(segments[i])-piece:]) {
					t.Fatalf("error %v, wrong checksums %v, seen %v, in %v", err, wrong, seen, inner)
				}
				seen[i] = true
				clock := binary.BigEndian.Uint16(got[versionOffset+1:]) & 0x3fff
				want := tunnel{from: gateAddr, to: otherPeer, port: 0xc000, hops: hops, slot: clock, epoch: epoch}.sealed(sealing.Send, flow, got[TunnelOverhead:])
				if !bytes.Equal(got, want) {
					t.Fatalf("header\n got %x\nwant %x", got[:TunnelOverhead], want[:TunnelOverhead])
				}
			}
		}
		await(t, "a batch to be forwarded", func() bool {
			sendAll()
			wantAll(1, onward.Epoch)
			return counters(t, g)["batches_cut"] > 0
		})

		routeAll(g, inHandoff)
		cut := counters(t, g)["batches_cut"]
		await(t, "a batch to be held", func() bool {
			held := counters(t, g)["held"]
			g.SetRecord(slot, steering.Record{Phase: steering.Holding, Peer: steering.Peer{Addr: otherPeer}})
			sendAll()
			await(t, "every segment to be held", func() bool { return counters(t, g)["held"] == held+uint64(len(segments)) })
			g.SetPhase(slot, steering.Committed)
			wantAll(2, inHandoff.Epoch)
			return counters(t, g)["batches_cut"] > cut
		})
		wantNoDrops(t, g)
	})
}

// The gate cuts each batch here, so it counts one exactly when the kernel has merged.
func TestOnlyAFrontsPacketsWithTheSameHeaderAreMerged(t *testing.T) {
	first := fromFront
	first.slot = 100
	with := func(change func(*tunnel)) tunnel { h := first; change(&h); return h }
	forwarded, copied := with(func(h *tunnel) { h.hops = 1 }), with(func(h *tunnel) { h.hops, h.slot = 1, h.slot|0x4000 })
	pairs := map[string][2]tunnel{
		"another epoch":            {first, with(func(h *tunnel) { h.epoch++ })},
		"an epoch's high bits":     {first, with(func(h *tunnel) { h.epoch += 1 << 17 })},
		"a later clock":            {first, with(func(h *tunnel) { h.slot++ })},
		"a clock's high bits":      {first, with(func(h *tunnel) { h.slot += 1 << 13 })},
		"another sender":           {first, with(func(h *tunnel) { h.from = peerAddr })},
		"an original and its copy": {first, copied},
		"a copy and its original":  {copied, first},
		"one that renews no lease": {first, forwarded},
		"two copies":               {copied, copied}, // whose questions may differ
		"two that were forwarded":  {forwarded, forwarded},
	}
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		h, g := mergingGate(t, steering.Route{Kind: steering.Forward, Epoch: 1, Peer: otherPeer})
		must(t, g.SetMember(peerAddr, true))
		h.setGROPause(20e6) // the first of a pair that is not merged waits that long
		send, segments := h.wire(), stream(flow, 2)
		isMerged := func(pair [2]tunnel) bool {
			before := counters(t, g)
			packets := [][]byte{pair[0].sealed(sealing.Send, flow, segments[0]), pair[1].sealed(sealing.Send, flow, segments[1])}
			send(packets[0])
			send(packets[1])
			await(t, "both to be forwarded", func() bool { return counters(t, g)["forwarded"] == before["forwarded"]+2 })
			return counters(t, g)["batches_cut"] > before["batches_cut"]
		}
		for merged := 0; merged < 5; merged++ {
			await(t, "two with the same header to be merged", func() bool { return isMerged([2]tunnel{first, first}) })
			for name, pair := range pairs {
				if isMerged(pair) {
					t.Fatalf("merged: %s", name)
				}
			}
		}
	})
}

func TestBulkDataIsMergedAndSurvivesHoldsAndForwarding(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.setKeys(t, sealing)
		f.gateway.merge(f.gate)
		f.peerHost.merge(f.peer)
		f.echoEverywhere(t, flow)
		wantNoDrops(t, f.front, f.gate, f.peer)
		if counters(t, f.gate)["batches_cut"] == 0 {
			t.Error("no batch was cut")
		}
	})
}

// A packet that is true VXLAN-GPE would otherwise enter the host by that device, from any link.
func TestNothingEntersByTheLinksThatAreForMerging(t *testing.T) {
	h := loneHost(t, gateAddr)
	h.addSecondLink()
	h.Sysctl("net.ipv4.conf.all.rp_filter", "0")
	h.Sysctl("net.ipv4.conf.default.rp_filter", "0")
	g := h.openGate()
	must(t, g.SetKeys(sealing))
	h.merge(g)
	var inside *net.UDPConn
	h.Do(func() (err error) { inside, err = net.ListenUDP("udp4", &net.UDPAddr{Port: 9000}); return err })
	defer inside.Close()
	sendWrapped := func(text string) {
		datagram := ipPacket(client4, gateAddr, layers.IPProtocolUDP, append([]byte{0, 9, 9000 >> 8, 9000 & 0xff, 0, byte(8 + len(text)), 0, 0}, text...))
		h.router.Do(func() error {
			c, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr("10.1.3.2"), TunnelPort)))
			if err != nil {
				return err
			}
			defer c.Close()
			_, err = c.Write(append([]byte{0x0c, 0, 0, 1, 0, 0, 1, 0}, datagram...))
			return err
		})
	}
	sendWrapped("refused")
	await(t, "the filter to drop it", func() bool {
		return strings.Contains(h.Run("tc", "-s", "qdisc", "show", "dev", MergeLink), "dropped 1,")
	})
	h.Run("tc", "qdisc", "del", "dev", MergeLink, "clsact")
	sendWrapped("let in")
	got := make([]byte, 16)
	if n, err := inside.Read(got); err != nil || string(got[:n]) != "let in" {
		t.Errorf("first came %q: %v", got[:n], err)
	}
	h.Do(g.keepMerging)
	if !strings.Contains(h.Run("tc", "filter", "show", "dev", MergeLink, "ingress"), MergeLink) {
		t.Error("the filter was not put back")
	}
}

func TestMergingNeedsAKeyAndALinkThatMergesAndMendsItself(t *testing.T) {
	h := loneHost(t, gateAddr)
	g := h.openGate()
	want := func(when string, n int) {
		t.Helper()
		h.Do(g.keepMerging)
		up, count := h.Run("ip", "link", "show", "up"), 0
		for _, name := range []string{MergeLink + ":", cutLink + "@", joinLink + "@"} {
			count += strings.Count(up, name)
		}
		if count != n {
			t.Errorf("%s, the links that are up:\n%s", when, up)
		}
	}
	h.Run("ethtool", "-K", "eth0", "gro", "on")
	want("with no key", 0)
	h.Run("ethtool", "-K", "eth0", "gro", "off")
	must(t, g.SetKeys(sealing))
	want("with no GRO", 0)
	h.Run("ethtool", "-K", "eth0", "gro", "on")
	want("with both", 3)
	h.IP("link del "+cutLink, "link set "+MergeLink+" down")
	want("after meddling", 3)

	h.IP("link del "+cutLink, "link add "+joinLink+" type bridge")
	if err := h.Enter(g.keepMerging); err == nil || strings.Contains(h.Run("ip", "link"), MergeLink) {
		t.Errorf("it still merges what it cannot cut: %v", err)
	}
}

// An agent may be unable to change any link, as when it has no descriptor to spare. The kernel then goes on merging.
func TestAnAgentThatCannotStopTheMergingStillCutsBatches(t *testing.T) {
	h, g := mergingGate(t, steering.Route{Kind: steering.Forward, Epoch: 1, Peer: otherPeer})
	h.Run("tc", "qdisc", "del", "dev", cutLink, "clsact") // so that it has something to mend
	h.Do(func() error {
		header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3} // of this thread
		var all [2]unix.CapUserData
		if err := unix.Capget(&header, &all[0]); err != nil {
			return err
		}
		fewer := all
		fewer[0].Effective &^= 1 << unix.CAP_NET_ADMIN
		if err := unix.Capset(&header, &fewer[0]); err != nil {
			return err
		}
		if g.keepMerging() == nil {
			t.Error("it changed a link with no right to")
		}
		return unix.Capset(&header, &all[0])
	})
	send, next := h.wire(), h.tunnelled()
	await(t, "a batch to be forwarded", func() bool {
		segments := stream(flow4, 8)
		for _, s := range segments {
			send(fromFront.sealed(sealing.Send, flow4, s))
		}
		for range segments {
			next()
		}
		return counters(t, g)["batches_cut"] > 0
	})
}
