package datapath

import (
	"encoding/binary"
	"io"
	"net"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func tcpState(t *testing.T, c *net.TCPConn) (state uint8) {
	raw, err := c.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)
		must(t, err)
		state = info.State
	}))
	return state
}

// missLastAck leaves a client repeating size bytes and its FIN, to a gate that has only a quiet route for it.
func (f *fleet) missLastAck(t *testing.T, flow steering.Flow, size int) (c *net.TCPConn, afterFIN, clock uint32) {
	read := make(chan struct{})
	f.gateway.serve(flow.Service, func(c net.Conn) {
		defer close(read)
		_ = c.(*net.TCPConn).CloseWrite() // the client checks the outcome
		_, _ = io.Copy(io.Discard, c)
	})
	c = f.client.dial(flow)
	_, err := io.ReadAll(c)
	must(t, err)
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2})
	must(t, f.peer.SetFlow(flow, steering.Route{Kind: steering.Quiet}))
	f.client.Run("nft", "add table inet lossy; add chain inet lossy in { type filter hook input priority 0; }; add rule inet lossy in tcp sport 7000 drop")
	_, err = c.Write(make([]byte, size))
	must(t, err)
	must(t, c.CloseWrite())
	<-read
	sent := counters(t, f.gate)["sent"]
	await(t, "a repeat to be answered", func() bool { return counters(t, f.gate)["sent"] > sent })
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
	afterFIN, clock = f.gate.AfterFIN(flow)
	return c, afterFIN, clock
}

func TestATimeWaitThatHasMovedAcknowledgesItsClientsFIN(t *testing.T) {
	t.Parallel()
	acknowledgeAfterAMove(t, 0)
}

// The client then repeats its first segment, which has no FIN.
func TestATimeWaitThatHasMovedAcknowledgesTheDataBeforeTheFIN(t *testing.T) {
	t.Parallel()
	acknowledgeAfterAMove(t, 4000)
}

func acknowledgeAfterAMove(t *testing.T, size int) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.client.Run("ethtool", "-K", "eth0", "rx", "off") // so that it reads checksums
		f.peerHost.cutBatches()
		stamps := f.client.watchStamps(t)
		c, afterFIN, clock := f.missLastAck(t, flow, size)

		f.peer.SetAfterFIN(flow, afterFIN-1<<16, clock) // an earlier connection's
		f.steerAll(peerAddr, 2)
		await(t, "a reset to be fenced", func() bool { return counters(t, f.peer)["fenced_reset"] > 0 })
		if sent := counters(t, f.peer)["sent"]; sent > 0 {
			t.Fatalf("it sent %d segments, for a FIN that it does not know", sent)
		}

		f.client.Run("nft", "delete table inet lossy")
		f.peer.SetAfterFIN(flow, afterFIN, clock)
		await(t, "the client to close", func() bool { return tcpState(t, c) == unix.BPF_TCP_CLOSE })
		raw, err := c.SyscallConn()
		must(t, err)
		must(t, raw.Control(func(fd uintptr) {
			if failure, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR); failure != 0 || err != nil {
				t.Errorf("its socket has the error %v, %v", unix.Errno(failure), err)
			}
		}))
		all := stamps()
		if last, before := all[len(all)-1], all[len(all)-2]; last == 0 || int32(last-before) < 0 {
			t.Errorf("the last of these timestamps fell: %d", all)
		}
	})
}

// watchStamps returns a function that lists the timestamps of the segments that have come to h since. Zero stands for none.
func (h *host) watchStamps(t *testing.T) func() []uint32 {
	var capture int
	h.Do(func() (err error) {
		const everything = unix.ETH_P_ALL << 8 // in network order
		capture, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, everything)
		return err
	})
	t.Cleanup(func() { unix.Close(capture) })
	must(t, unix.SetsockoptInt(capture, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1))
	return func() (all []uint32) {
		for frame := make([]byte, 2048); ; {
			n, err := unix.Read(capture, frame)
			if err != nil {
				return all
			}
			if tcp, ok := gopacket.NewPacket(frame[:n], layers.LayerTypeEthernet, gopacket.Default).TransportLayer().(*layers.TCP); ok {
				all = append(all, 0)
				for _, o := range tcp.Options {
					if o.OptionType == layers.TCPOptionKindTimestamps {
						all[len(all)-1] = binary.BigEndian.Uint32(o.OptionData)
					}
				}
			}
		}
	}
}
