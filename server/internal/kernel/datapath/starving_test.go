package datapath

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// TCP is told that a try which is spared has left, so it then has a segment in flight.
func TestASecondTryIsSparedThoughAnotherConnectionHasItsPlace(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	_, server := f.connectSilently(t)
	f.gateway.Run("tc", "qdisc", "add", "dev", "eth0", "root", "bfifo", "limit", "500")
	other := flow4
	for other.Service = nextPort(other.Service); placeOfTries(other) != placeOfTries(flow4); {
		if other.Client = nextPort(other.Client); other.Client.Port() == 0 {
			other.Service = nextPort(other.Service)
		}
	}
	_, err := server.Write(make([]byte, 1000))
	must(t, err)
	var info *unix.TCPInfo
	await(t, "a try to be spared", func() bool {
		f.gateway.sendRaw(segment(other.Service, other.Client, layers.TCP{ACK: true, Seq: 1}, make([]byte, 1000)))
		onDescriptor(t, server, func(fd int) { info, err = unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO) })
		must(t, err)
		return info.Unacked > 0 || info.State == unix.BPF_TCP_CLOSE
	})
	if info.State == unix.BPF_TCP_CLOSE {
		t.Error("it starved")
	}
}

func nextPort(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr(), a.Port()+1) }

// placeOfTries is as in bpf/host/priority.h.
func placeOfTries(f steering.Flow) uint32 {
	const odd = 0x9e3779b1
	port := func(a netip.AddrPort) uint32 { return uint32(bits.ReverseBytes16(a.Port())) }
	near := binary.BigEndian.Uint32(f.Service.Addr().AsSlice())*odd + port(f.Service)
	return ((binary.LittleEndian.Uint32(f.Client.Addr().AsSlice())*odd+port(f.Client))*odd + near*0x85ebca6b) >> 16
}
