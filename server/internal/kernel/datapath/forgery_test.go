package datapath

import (
	"bytes"
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A forgery is a way to send a tunnelled packet that needs no privilege.
type forgery func(fd int, datagram []byte) ([]byte, error)

var forgeries = map[string]forgery{
	"plainly": func(_ int, datagram []byte) ([]byte, error) { return datagram, nil },
	"in a batch, behind a signal": func(fd int, datagram []byte) ([]byte, error) {
		return append(bytes.Repeat([]byte{kindPing}, len(datagram)), datagram...), unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT, len(datagram))
	},
}

// forge sends a gate a SYN from a client.
func (h *host) forge(how forgery, to netip.Addr) {
	const outerHeaders = 20 + 8
	syn := segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil)
	h.Do(func() error {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		datagram, err := how(fd, fromFront.around(syn)[outerHeaders:])
		_ = unix.Sendto(fd, datagram, 0, &unix.SockaddrInet4{Addr: to.As4(), Port: TunnelPort}) // it may be refused
		return err
	})
}

func TestNoSocketOnAMemberCanTunnel(t *testing.T) {
	f := newFleet(t)
	for _, g := range []*Gate{f.gate, f.peer} {
		routeAll(g, steering.Route{Kind: steering.Local, Epoch: 2})
		must(t, g.SetMember(peerAddr, true))
	}
	shared := f.peerHost.openFront()
	for _, h := range []*host{f.frontHost, f.gateway, f.peerHost} {
		h.Run("nft", "flush ruleset")
	}
	for name, c := range map[string]struct {
		from  *host
		guard counting
		gate  *Gate
		to    netip.Addr
	}{
		"a front":                  {f.frontHost, f.front, f.gate, gateAddr},
		"a gateway":                {f.gateway, f.gate, f.peer, peerAddr},
		"a host that is both":      {f.peerHost, shared, f.gate, gateAddr},
		"such a host, to its gate": {f.peerHost, shared, f.peer, peerAddr},
	} {
		for way, how := range forgeries {
			t.Run(name+"/"+way, func(t *testing.T) {
				// On loopback a batch stays whole, and is taken for one signal.
				stopped := func() uint64 { return counters(t, c.guard)["drop_forged"] + counters(t, c.guard)["drop_bad_signal"] }
				before, delivered := stopped(), counters(t, c.gate)["delivered"]
				c.from.forge(how, c.to)
				await(t, "its fate", func() bool { return stopped() > before || counters(t, c.gate)["delivered"] > delivered })
				if stopped() == before {
					t.Error("the gate delivered it")
				}
			})
		}
	}
}
