package datapath

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestOnlyAnOpenPortTakesSYNs(t *testing.T) {
	g := detachedGate(t)
	routeAll(g, local)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		ssh := netip.AddrPortFrom(flow.Service.Addr(), 22)
		syn, data := segment(flow.Client, ssh, layers.TCP{SYN: true}, nil), segment(flow.Client, ssh, ack, []byte("x"))
		expect := func(packet []byte, want fate) {
			t.Helper()
			want.check(t, g, g.objects.GateIngress, arriving(fromFront.around(packet)))
		}
		closed := fate{verdict: drop, counter: "drop_closed_port"}

		expect(syn, closed)
		must(t, g.OpenPort(22, 1000))
		expect(syn, fate{pass, "delivered", arriving(syn)})
		if got, err := g.Ports(); err != nil || !maps.Equal(got, map[uint16]uint32{22: 1000, 7000: NoOwner}) {
			t.Errorf("ports %v, error %v", got, err)
		}
		must(t, g.ClosePort(22))
		expect(syn, closed)
		expect(data, fate{pass, "delivered", arriving(data)})
	})
}

func TestASYNLosesItsRequestForECN(t *testing.T) {
	g := detachedGate(t)
	routeAll(g, local)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		for name, c := range map[string]struct{ in, want layers.TCP }{
			"classic":   {layers.TCP{SYN: true, ECE: true, CWR: true}, layers.TCP{SYN: true}},
			"accurate":  {layers.TCP{SYN: true, ECE: true, CWR: true, NS: true}, layers.TCP{SYN: true}},
			"not a SYN": {layers.TCP{ACK: true, ECE: true}, layers.TCP{ACK: true, ECE: true}},
		} {
			t.Run(name, func(t *testing.T) {
				want := fate{pass, "delivered", arriving(segment(flow.Client, flow.Service, c.want, nil))}
				want.check(t, g, g.objects.GateIngress, arriving(fromFront.around(segment(flow.Client, flow.Service, c.in, nil))))
			})
		}
	})
}

func TestASYNACKAsksForSegmentsThatFitTheTunnel(t *testing.T) {
	g := detachedGate(t)
	routeAll(g, local)
	nop, signature := layers.TCPOption{OptionType: layers.TCPOptionKindNop}, layers.TCPOption{OptionType: 19, OptionData: make([]byte, 16)}
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		most := uint16(underlayMTU - TunnelOverhead - len(reply(flow, ack)))
		for _, before := range [][]layers.TCPOption{nil, {nop, nop, signature}} {
			asking := func(mss uint16) []byte {
				option := layers.TCPOption{OptionType: layers.TCPOptionKindMSS, OptionData: binary.BigEndian.AppendUint16(nil, mss)}
				return leaving(reply(flow, layers.TCP{SYN: true, ACK: true, Options: append(before, option)}))
			}
			for _, mss := range []uint16{536, most, most + 1, 8960} {
				fate{pass, "sent", asking(min(mss, most))}.check(t, g, g.objects.GateEgress, asking(mss))
			}
		}
	})
}

func TestNoConnectionBeginsFromPortZeroOrOnASealedTuple(t *testing.T) {
	g := detachedGate(t)
	routeAll(g, steering.Route{Kind: steering.Local, Epoch: steering.MaxEpoch}) // a bucket's epoch is no seal
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		expect := func(packet []byte, delivered bool) {
			t.Helper()
			want := fate{verdict: drop, counter: "drop_closed_port"}
			if delivered {
				want = fate{pass, "delivered", arriving(packet)}
			}
			want.check(t, g, g.objects.GateIngress, arriving(fromFront.around(packet)))
		}
		syn := segment(flow.Client, flow.Service, layers.TCP{SYN: true}, nil)
		expect(segment(netip.AddrPortFrom(flow.Client.Addr(), 0), flow.Service, layers.TCP{SYN: true}, nil), false)
		expect(syn, true)

		var now unix.Timespec
		must(t, unix.ClockGettime(unix.CLOCK_MONOTONIC, &now))
		must(t, g.SetFlow(flow, steering.Sealed(time.Duration(now.Nano())+time.Minute)))
		expect(syn, false)
		expect(segment(flow.Client, flow.Service, ack, []byte("x")), true)
		must(t, g.SetFlow(flow, steering.Sealed(time.Duration(now.Nano()))))
		expect(syn, true)
	})
}
