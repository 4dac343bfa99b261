package datapath

import (
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func unclosedPorts(t *testing.T, g *Gate) []uint16 {
	ports, err := g.Unclosed()
	must(t, err)
	return slices.Collect(maps.Values(ports))
}

func newFleetWithAnOpenPort(t *testing.T) *fleet {
	return newFleetOf(t, func(h *host) { h.config.OpenPorts = []uint16{flow4.Service.Port()} })
}

func TestAnOpenPortsSocketIsNotedUntilItsServerClosesIt(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	f := newFleetWithAnOpenPort(t)
	must(t, f.gate.GuardBinds(cgroup))
	for _, flow := range []steering.Flow{flow4, flow6} {
		mayClose := make(chan struct{})
		f.gateway.serve(flow.Service, func(c net.Conn) { _, _ = io.Copy(c, c); <-mayClose })
		c := f.client.dial(flow)
		echo(t, c, 1, func() {})
		must(t, errors.Join(c.SetLinger(0), c.Close()))
		if ports := unclosedPorts(t, f.gate); !slices.Equal(ports, []uint16{flow.Service.Port()}) {
			t.Errorf("the unclosed sockets are on the ports %v", ports)
		}
		close(mayClose)
		await(t, "the note to end", func() bool { return len(unclosedPorts(t, f.gate)) == 0 })
	}
}

func TestASocketThatCannotBeNotedIsServedAndLeavesDoubt(t *testing.T) {
	f := newFleetWithAnOpenPort(t)
	others := make([]trieKey[[8]byte], f.gate.objects.Unclosed.MaxEntries())
	for i := range others {
		others[i] = *cookieKey(1<<62 + uint64(i))
	}
	_, err := f.gate.objects.Unclosed.BatchUpdate(others, make([]uint16, len(others)), nil)
	must(t, err)
	f.gateway.serveEcho(flow4.Service)
	echo(t, f.client.dial(flow4), 1, func() {})
	_, err = f.gate.objects.Unclosed.BatchDelete(others, nil)
	must(t, err)
	if ports, err := f.gate.Unclosed(); err != nil || ports[0] != flow4.Service.Port() {
		t.Errorf("unclosed: %v, error %v", ports, err)
	}
}
