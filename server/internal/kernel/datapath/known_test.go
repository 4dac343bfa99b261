package datapath

import (
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// connectSilently returns both ends of a connection that has no keepalives.
func (f *fleet) connectSilently(t *testing.T) (client, server *net.TCPConn) {
	accepted := make(chan net.Conn, 1)
	f.gateway.serve(flow4.Service, func(c net.Conn) { accepted <- c; <-t.Context().Done() })
	client = f.client.dial(flow4)
	await(t, "a connection", func() bool { return len(accepted) > 0 })
	server = (<-accepted).(*net.TCPConn)
	must(t, errors.Join(client.SetKeepAlive(false), server.SetKeepAlive(false)))
	return client, server
}

// Its agent has its buckets, and the worker's next try for a link is up to 200 ms away.
func TestAGatewayThatHasJustBootedAnswersForAWorkerThatStartedFirst(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "T3b")
	f := newFleet(t)
	must(t, f.gate.ClosePort(flow4.Service.Port()))
	f.gateway.serveEcho(flow4.Service)
	f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil))
	dropped := func() bool { return counters(t, f.gate)["drop_closed_port"] > 0 }
	if await(t, "its fate", func() bool { return dropped() || counters(t, f.gate)["sent"] > 0 }); dropped() {
		bug.Errorf("the SYN was dropped, so its client waits a second")
	}
}

func TestALaterOwnersLatecomerIsTakenThoughGatewaysShareAKernel(t *testing.T) {
	bug := testkit.KnownBug(t, "S15b")
	f, late, noted := awaitLatecomer(t, flow4)
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 3, Quiet: true, Peer: gateAddr})
	_, err := late.Write([]byte{1})
	must(t, err)
	dropped := func() bool { return counters(t, f.gate)["drop_copy"] > 0 || counters(t, f.gate)["forwarded"] > 0 }
	if await(t, "its copy", func() bool { return dropped() || slices.Contains(noted(), flow4) }); dropped() {
		bug.Errorf("its source turns it away, so it will be reset")
	}
}
