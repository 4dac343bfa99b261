package datapath

import (
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"
)

func TestATimeWaitThatHasMovedKeepsItsWindow(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.peerHost.cutBatches()
	c, afterFIN, clock := f.missLastAck(t, flow4, 0)
	var capture int
	f.client.Do(func() (err error) {
		const everything = unix.ETH_P_ALL << 8 // in network order
		capture, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, everything)
		return err
	})
	defer unix.Close(capture)
	must(t, unix.SetsockoptInt(capture, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1))

	f.peer.SetAfterFIN(flow4, afterFIN, clock)
	f.steerAll(peerAddr, 2)
	await(t, "the new gateway to answer", func() bool { return counters(t, f.peer)["sent"] > 0 })
	f.client.Run("nft", "delete table inet lossy")
	await(t, "the client to close", func() bool { return tcpState(t, c) == unix.BPF_TCP_CLOSE })

	for frame := make([]byte, 2048); ; {
		n, err := unix.Read(capture, frame)
		if err != nil {
			return
		}
		tcp, ok := gopacket.NewPacket(frame[:n], layers.LayerTypeEthernet, gopacket.Default).TransportLayer().(*layers.TCP)
		if ok && !tcp.RST && tcp.Ack == afterFIN && tcp.Window == 0 {
			t.Errorf("the acknowledgement of the FIN shut the window")
			return
		}
	}
}
