package datapath

import (
	"io"
	"net"
	"testing"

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
func (f *fleet) missLastAck(t *testing.T, flow steering.Flow, size int) (c *net.TCPConn, afterFIN uint32) {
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
	f.gateway.Run("nft", "add table inet lossy; add chain inet lossy out { type filter hook output priority 0; }; add rule inet lossy out tcp sport 7000 drop")
	_, err = c.Write(make([]byte, size))
	must(t, err)
	must(t, c.CloseWrite())
	<-read
	return c, f.gate.AfterFIN(flow)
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
		c, afterFIN := f.missLastAck(t, flow, size)

		f.peer.SetAfterFIN(flow, afterFIN-1<<16) // an earlier connection's
		f.steerAll(peerAddr, 2)
		await(t, "a reset to be fenced", func() bool { return counters(t, f.peer)["fenced_reset"] > 0 })
		if sent := counters(t, f.peer)["sent"]; sent > 0 {
			t.Fatalf("it sent %d segments, for a FIN that it does not know", sent)
		}

		f.peer.SetAfterFIN(flow, afterFIN)
		await(t, "the client to close", func() bool { return tcpState(t, c) == unix.BPF_TCP_CLOSE })
		raw, err := c.SyscallConn()
		must(t, err)
		must(t, raw.Control(func(fd uintptr) {
			if failure, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR); failure != 0 || err != nil {
				t.Errorf("its socket has the error %v, %v", unix.Errno(failure), err)
			}
		}))
	})
}
