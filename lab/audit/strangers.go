package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"
)

// strangers keeps thousands of silent connections open to the fleet's own ports, from a host with no certificate.
func strangers(r *round) {
	ctx, stop := context.WithTimeout(context.Background(), time.Minute)
	var callers sync.WaitGroup
	for name, ports := range map[string][]uint16{"gw1": {7400}, "gw2": {7400}, "store1": {2379, 2380}} {
		for _, port := range ports {
			to := netip.AddrPortFrom(r.lab.node(name).Addrs[0], port)
			callers.Go(func() { r.check(inNamespace(r.lab.node("client1").Netns, func() error { return crowd(ctx, to) })) })
		}
	}
	time.Sleep(6 * sec)
	// Too few call to use up a daemon's descriptors, so it must be seen to bound them.
	for name, most := range map[string]int{"gw1": 750, "store1": 1500} {
		for _, pid := range r.pids(name, "agent", "store") {
			held, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
			r.expect("Q2", err == nil && len(held) < most, "the daemon of %s holds %d descriptors: %v", name, len(held), err)
			r.remark("the daemon of %s holds %d descriptors", name, len(held))
		}
	}
	r.steadily(func() {
		r.mustPowerOff("Q2", "gw3", "silent strangers")
		r.fault("restart-agent gw2 & restart-agent store1") // so that members must call again
		r.mustPowerOff("Q2", "gw1", "silent strangers")
	})
	stop()
	callers.Wait()
}

// crowd calls 400 times a second, says nothing, and keeps its last thousand sockets.
func crowd(ctx context.Context, to netip.AddrPort) error {
	var held [1000]net.Conn
	answered := 0
	for i := 0; sleep(ctx, sec/400); i = (i + 1) % len(held) {
		if c, err := net.DialTimeout("tcp", to.String(), 100*time.Millisecond); err == nil {
			if answered++; held[i] != nil {
				held[i].Close()
			}
			held[i] = c
		}
	}
	for _, c := range held {
		if c != nil {
			c.Close()
		}
	}
	if answered < len(held) {
		return fmt.Errorf("only %d strangers reached %v", answered, to)
	}
	return nil
}

// No client of the record has these ports.
const firstFloodPort, floodPorts = 40000, 20000

// synFlood drains in a flood of up to 40,000 SYNs a second that are never followed up. Some come from port 0.
func synFlood(r *round) {
	r.on("client1", "nft", fmt.Sprintf("add table ip flood; add chain ip flood input { type filter hook input priority 0; }; "+
		"add rule ip flood input tcp sport %d tcp dport { 0, %d-%d } drop", echoPort, firstFloodPort, firstFloodPort+floodPorts))
	ctx, stop := context.WithTimeout(context.Background(), time.Minute)
	var flood sync.WaitGroup
	flood.Go(func() { r.check(inNamespace(r.lab.node("client1").Netns, func() error { return r.sendSYNs(ctx) })) })
	time.Sleep(8 * sec)
	r.steadily(func() { r.mustPowerOff("Q3", "gw1", "a flood", aLimit) })
	stop()
	flood.Wait()
	r.mustPowerOff("Q3", "gw2", "what a flood had left", aLimit)
}

func (r *round) sendSYNs(ctx context.Context) error {
	raw, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if err != nil {
		return err
	}
	defer unix.Close(raw)
	sources := slices.DeleteFunc(slices.Clone(r.lab.node("client1").Addrs), netip.Addr.Is6)
	packet, start := gopacket.NewSerializeBuffer(), now()
	for sent := 0; err == nil && (sent%400 > 0 || sleep(ctx, start+time.Duration(sent)*sec/40_000-now())); sent++ {
		ip := &layers.IPv4{Version: 4, TTL: 64, Protocol: layers.IPProtocolTCP, SrcIP: sources[sent%len(sources)].AsSlice(), DstIP: r.lab.VIP4.AsSlice()}
		syn := &layers.TCP{SrcPort: layers.TCPPort(firstFloodPort + sent/len(sources)%floodPorts), DstPort: echoPort, SYN: true, Seq: 1, Window: 65535}
		if sent%1001 == 0 {
			syn.SrcPort = 0
		}
		_ = syn.SetNetworkLayerForChecksum(ip) // it is of a kind that has one
		if err = gopacket.SerializeLayers(packet, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, ip, syn); err == nil {
			err = unix.Sendto(raw, packet.Bytes(), 0, &unix.SockaddrInet4{Addr: r.lab.VIP4.As4()})
		}
	}
	return err
}
