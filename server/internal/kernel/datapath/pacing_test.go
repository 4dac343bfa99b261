package datapath

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// withFD lends a connection's descriptor.
func withFD(t *testing.T, c net.Conn, use func(fd int) error) {
	t.Helper()
	raw, err := c.(*net.TCPConn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { err = use(int(fd)) }))
	must(t, err)
}

// connect returns both ends of a connection to the first gateway.
func (f *fleet) connect(t *testing.T, flow steering.Flow) (client, server net.Conn) {
	accepted := make(chan net.Conn)
	f.gateway.serve(flow.Service, func(c net.Conn) { accepted <- c; <-t.Context().Done() })
	client = f.client.dial(flow)
	return client, <-accepted
}

func transfer(t *testing.T, from, to net.Conn, size int) {
	t.Helper()
	send(t, from, to, size)
	awaitACK(t, from)
}

func send(t *testing.T, from, to net.Conn, size int) {
	t.Helper()
	_, err := from.Write(make([]byte, size))
	must(t, err)
	_, err = io.ReadFull(to, make([]byte, size))
	must(t, err)
}

func awaitACK(t *testing.T, from net.Conn) {
	t.Helper()
	await(t, "an ACK", func() bool {
		var left int
		withFD(t, from, func(fd int) (err error) { left, err = unix.IoctlGetInt(fd, unix.SIOCOUTQ); return err })
		return left == 0
	})
}

// watchSegments returns a way to list the segments that have reached the host since.
func (h *host) watchSegments() (all func() []*layers.TCP) {
	var fd int
	h.Do(func() (err error) {
		const all = unix.ETH_P_ALL << 8 // in network order
		fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, all)
		return err
	})
	h.t.Cleanup(func() { unix.Close(fd) })
	must(h.t, unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1))
	var seen []*layers.TCP
	return func() []*layers.TCP {
		buf := make([]byte, 1<<16)
		for n, err := unix.Read(fd, buf); err == nil; n, err = unix.Read(fd, buf) {
			if tcp, ok := gopacket.NewPacket(buf[:n], layers.LayerTypeEthernet, gopacket.Default).TransportLayer().(*layers.TCP); ok {
				seen = append(seen, tcp)
			}
		}
		return seen
	}
}

func lastStamp(segments []*layers.TCP) (stamp uint32) {
	for _, tcp := range segments {
		for _, o := range tcp.Options {
			if o.OptionType == layers.TCPOptionKindTimestamps {
				stamp = binary.BigEndian.Uint32(o.OptionData)
			}
		}
	}
	return stamp
}

// The socket's stamps lead its clock by a burst at the rate at which that left, whatever the rate is now.
func TestASnapshotHasTheLastTimestampThatWasSent(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		client, server := f.connect(t, flow)
		for range 12 { // the first ten segments are not paced
			transfer(t, server, client, 1)
		}
		pace := func(rate int) {
			withFD(t, server, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, rate) })
		}
		// One segment leaves at a low rate, and its ACK raises that.
		f.gate.SetRecord(slot, steering.Record{Phase: steering.Holding})
		routeAll(f.gate, inHandoff)
		pace(10)
		send(t, server, client, 1000)
		pace(-1)
		f.gate.SetPhase(slot, steering.Aborted)
		awaitACK(t, server)
		arrivals := f.client.watchSegments()
		transfer(t, client, server, 4000)

		f.gate.SetPhase(slot, steering.Frozen)
		var snap *repair.Snapshot
		var clock int
		withFD(t, server, func(fd int) error {
			return f.gateway.Enter(func() error {
				h, err := repair.Open()
				if err != nil {
					return err
				}
				defer h.Close()
				clock, _ = unix.GetsockoptInt(fd, unix.SOL_TCP, unix.TCP_TIMESTAMP)
				snap, err = h.Dump(fd, repair.DumpOptions{LastDeparture: f.gate.LastDeparture(flow)})
				return err
			})
		})
		sent := lastStamp(arrivals())
		if lead := int32(sent - uint32(clock)); lead < 20_000 {
			t.Fatalf("the last timestamp was only %d ms ahead of the clock", lead)
		}
		// A restore adds the tick that a reading may hide.
		if gain := int32(snap.Clock - sent); gain < -1 || gain > 10_000 {
			t.Errorf("the snapshot's clock is %d ms from the last timestamp", gain)
		}
		f.wantNoLeadBeside(t, flow)
	})
}

// A clock that gains makes the next round trip look that much longer, so a lead must stay its flow's own.
func (f *fleet) wantNoLeadBeside(t *testing.T, flow steering.Flow) {
	for n := range 1 << 19 {
		other := steering.NewFlow(netip.AddrPortFrom(flow.Client.Addr(), uint16(n)), netip.AddrPortFrom(flow.Service.Addr(), uint16(1+n>>16)))
		if !f.gate.LastDeparture(other).IsZero() {
			t.Fatalf("%v has the lead of %v", other, flow)
		}
	}
}
