package datapath

import (
	"encoding/binary"
	"io"
	"math"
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

// missLastAck leaves a client repeating size bytes and its FIN, to a gate that has no socket for it.
func (f *fleet) missLastAck(t *testing.T, flow steering.Flow, size int) (c *net.TCPConn, last steering.LastAck) {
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
	f.client.Run("nft", "add table inet lossy; add chain inet lossy in { type filter hook input priority 0; }; add rule inet lossy in tcp sport 7000 drop")
	_, err = c.Write(make([]byte, size))
	must(t, err)
	must(t, c.CloseWrite())
	<-read
	sent := counters(t, f.gate)["sent"]
	await(t, "a repeat to be answered", func() bool { return counters(t, f.gate)["sent"] > sent })
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
	return c, f.gate.LastAck(flow)
}

func keepEnded(t *testing.T, g *Gate, flow steering.Flow, last steering.LastAck) {
	must(t, g.KeepEnded([]steering.Ended{{Flow: flow, LastAck: last, Until: math.MaxInt64}}, 0))
}

func awaitCleanClose(t *testing.T, c *net.TCPConn) {
	await(t, "the client to close", func() bool { return tcpState(t, c) == unix.BPF_TCP_CLOSE })
	raw, err := c.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		if failure, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR); failure != 0 || err != nil {
			t.Errorf("its socket has the error %v, %v", unix.Errno(failure), err)
		}
	}))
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
		c, last := f.missLastAck(t, flow, size)

		keepEnded(t, f.peer, flow, steering.LastAck{Ack: last.Ack - 1<<16}) // an earlier connection's
		f.steerAll(peerAddr, 2)
		await(t, "a reset to be fenced", func() bool { return counters(t, f.peer)["fenced_reset"] > 0 })
		if sent := counters(t, f.peer)["sent"]; sent > 0 {
			t.Fatalf("it sent %d segments, for a FIN that it does not know", sent)
		}

		f.client.Run("nft", "delete table inet lossy")
		keepEnded(t, f.peer, flow, last)
		awaitCleanClose(t, c)
		all := stamps()
		if last, before := all[len(all)-1], all[len(all)-2]; last == 0 || int32(last-before) < 0 {
			t.Errorf("the last of these timestamps fell: %d", all)
		}
	})
}

// The worker has closed the socket, and the drain has not waited for the client to close its own.
func TestAClosedSocketThatHasMovedAcknowledgesItsClientsFirstFIN(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serve(flow4.Service, func(c net.Conn) { c.Close() })
	c := f.client.dial(flow4)
	_, err := io.ReadAll(c)
	must(t, err)
	routeAll(f.peer, local)
	keepEnded(t, f.peer, flow4, f.gate.LastAck(flow4))
	f.steerAll(peerAddr, 2)
	must(t, c.CloseWrite())
	awaitCleanClose(t, c)
}

func TestAnEndedConnectionAnswersOnlyForItself(t *testing.T) {
	g := detachedGate(t)
	const sent, received = 5 << 20, 1000 // an earlier acknowledgement has another key
	fin := func(seq, ack uint32) layers.TCP { return layers.TCP{ACK: true, FIN: true, Seq: seq, Ack: ack} }
	plain := func(seq, ack uint32) layers.TCP { return layers.TCP{ACK: true, Seq: seq, Ack: ack} }
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		setting{bucket: local}.apply(t, g, flow)
		keepEnded(t, g, flow, steering.LastAck{Seq: sent, Ack: received})
		for name, c := range map[string]struct {
			tcp  layers.TCP
			data int
			want verdict // with pass, the kernel resets it
			ack  uint32
		}{
			"its FIN again":               {fin(received-1, sent), 0, redirect, received},
			"its last data and FIN":       {fin(received-4, sent), 3, redirect, received},
			"its earlier data":            {plain(received-100, sent), 3, redirect, received},
			"its first FIN":               {fin(received, sent), 0, redirect, received + 1},
			"a late acknowledgement":      {plain(received-1, sent-1), 0, drop, 0},
			"a byte that nobody read":     {plain(received, sent), 1, pass, 0},
			"such a byte, and a FIN":      {fin(received, sent), 1, pass, 0},
			"a FIN after such a byte":     {fin(received+1, sent), 0, pass, 0},
			"a dead gateway's client":     {fin(received-1, sent+65537), 0, pass, 0},
			"a SYN of the next to use it": {layers.TCP{SYN: true, Seq: received - 1}, 0, pass, 0},
		} {
			v, out, err := run(g.objects.GateIngress, arriving(fromFront.around(padded(segment(flow.Client, flow.Service, c.tcp, make([]byte, c.data))))))
			must(t, err)
			if v != c.want {
				t.Errorf("%s: verdict %d, want %d", name, v, c.want)
			} else if v == redirect {
				tcp := gopacket.NewPacket(out, layers.LayerTypeEthernet, gopacket.Default).TransportLayer().(*layers.TCP)
				if tcp.RST || tcp.Seq != sent || tcp.Ack != c.ack || tcp.Window != math.MaxUint16 {
					t.Errorf("%s: the answer is %+v", name, tcp)
				}
			}
		}
		for _, tcp := range []layers.TCP{reset, synAck} {
			fate{verdict: pass, counter: "sent"}.check(t, g, g.objects.GateEgress, leaving(reply(flow, tcp)))
		}
		setting{bucket: forward}.apply(t, g, flow) // only the bucket's owner answers
		late := segment(flow.Client, flow.Service, fin(received-1, sent), nil)
		before := counters(t, g)["forwarded"]
		_, _, err := run(g.objects.GateIngress, arriving(fromFront.around(late)))
		if must(t, err); counters(t, g)["forwarded"] != before+1 {
			t.Error("a past owner has kept its FIN")
		}
	})
}

func TestWithoutItsNumbersAnEndedConnectionGetsSilence(t *testing.T) {
	g := detachedGate(t)
	sent, fenced := fate{verdict: pass, counter: "sent"}, fate{verdict: drop, counter: "fenced_reset"}
	check := func(want fate) { t.Helper(); want.check(t, g, g.objects.GateEgress, leaving(reply(flow4, reset))) }
	setting{bucket: local}.apply(t, g, flow4)

	must(t, g.KeepEnded([]steering.Ended{{Flow: flow4, Until: 1}}, 1))
	check(sent)
	keepEnded(t, g, flow4, steering.LastAck{})
	check(fenced)
	if all, err := g.Ended(); err != nil || len(all) != 1 || all[0] != (steering.Ended{Flow: flow4, Until: math.MaxInt64}) {
		t.Errorf("the next agent finds %v, %v", all, err)
	}
	must(t, g.ForgetEnded([]steering.EndedKey{{Flow: flow6}, {Flow: flow4}}))
	check(sent)
	must(t, g.KeepEnded(nil, math.MaxInt64))
	check(fenced)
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
