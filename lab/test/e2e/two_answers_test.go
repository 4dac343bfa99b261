package e2e

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/kernel/repair"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

const dropSynAcks = `table inet stall {
	chain in {
		type filter hook input priority 0
		tcp sport 7000 drop
	}
}`

// On a lossy or slow path a client repeats its SYN after its handshake has moved, and the new owner answers afresh.
// The client may take either answer.
func TestAClientMayTakeEitherAnswerToItsSYN(t *testing.T) {
	const clients = 20
	t.Run("the first is lost", func(t *testing.T) {
		f := startOnOne(t)
		taps := f.tapGateways()
		f.run("client1", dropSynAcks, "nft", "-f", "-")
		var all sync.WaitGroup
		for i := range clients {
			all.Go(func() {
				if err := crowd.Echo(crowd.Dial(t, f.Fleet, crowd.EchoAddrs(f.Fleet)[i%2]), crowd.Random(uint64(i)), 1000); err != nil {
					t.Error(err)
				}
			})
		}
		eventually(t, "gw1 had answered", func() bool { return f.sockets("gw1", "syn-recv") == clients })
		f.MustRelay("drain", "gw1")
		eventually(t, "gw2 had answered", func() bool { return f.sockets("gw2", "syn-recv") == clients })
		f.run("client1", "", "nft", "delete", "table", "inet", "stall")
		all.Wait()
		f.expectOneSender(taps, clients)
	})
	t.Run("the first is taken, and a repeat was on its way", func(t *testing.T) {
		f := startOnOne(t)
		taps, first := f.tapGateways(), f.tapGateways()[:1]
		f.run("client1", dropFinalAcks, "nft", "-f", "-")
		echo := f.dialMany(clients)
		f.MustRelay("drain", "gw1")
		answers, err := capture.Close(first)
		check(t, err)
		for flow, segments := range answers.Flows {
			f.repeatSYN(flow, segments[0].Ack-1)
		}
		eventually(t, "gw2 had answered", func() bool { return f.sockets("gw2", "syn-recv") == clients })
		f.run("client1", "", "nft", "delete", "table", "inet", "stall")
		echo()
		time.Sleep(1500 * time.Millisecond) // in which a half-open socket that was left would repeat itself
		echo()
		f.expectOneSender(taps, clients)
	})
}

func (f fleet) tapGateways() (taps []*capture.Tap) {
	s := f.MustStatus()
	for _, name := range []string{"gw1", "gw2"} {
		check(f.t, f.Enter(name, func() error {
			tap, err := capture.Open(name, s.Node(name).Link, s.VIP4, s.VIP6)
			if err == nil {
				taps = append(taps, tap)
				f.t.Cleanup(tap.Stop)
			}
			return err
		}))
	}
	return taps
}

func (f fleet) repeatSYN(flow capture.Flow, seq uint32) {
	segment := syn(netip.AddrPortFrom(netip.IPv4Unspecified(), flow.Client.Port()), netip.AddrPortFrom(netip.IPv4Unspecified(), flow.Server.Port()))
	segment[4], segment[5], segment[6], segment[7], segment[16], segment[17] = byte(seq>>24), byte(seq>>16), byte(seq>>8), byte(seq), 0, 0
	repair.SetChecksum(flow.Client.Addr(), flow.Server.Addr(), segment)
	check(f.t, f.Enter("client1", func() error {
		conn, err := net.DialIP("ip:tcp", &net.IPAddr{IP: flow.Client.Addr().AsSlice()}, &net.IPAddr{IP: flow.Server.Addr().AsSlice()})
		if err == nil {
			defer conn.Close()
			_, err = conn.Write(segment)
		}
		return err
	}))
}

// expectOneSender also demands that each client had two answers, or the test would show nothing.
func (f fleet) expectOneSender(taps []*capture.Tap, clients int) {
	trace, err := capture.Close(taps)
	check(f.t, err)
	for flow, segments := range trace.Flows {
		answers := map[uint32]bool{}
		for _, s := range segments {
			if s.Flags&capture.SYN != 0 {
				answers[s.Seq] = true
			}
		}
		if len(answers) != 2 {
			f.t.Errorf("%v had %d answers", flow.Client, len(answers))
		}
	}
	if s := capture.Check(trace, capture.Expectations{MaxMoves: 1}); len(s.Breaches) > 0 || s.Connections != clients {
		f.t.Errorf("the capture has %d connections, and %+v", s.Connections, s.Breaches)
	}
}
