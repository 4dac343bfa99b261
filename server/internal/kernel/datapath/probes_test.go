package datapath

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// shutWindow returns once the gateway is probing a client that reads nothing. ended has the error of its write.
func (f *fleet) shutWindow(t *testing.T, flow steering.Flow) (ended chan error) {
	accepted, ended := make(chan net.Conn, 1), make(chan error, 1)
	f.gateway.serve(flow.Service, func(c net.Conn) { accepted <- c; <-t.Context().Done() })
	c := f.client.dial(flow)
	await(t, "a connection", func() bool { return len(accepted) > 0 })
	server := (<-accepted).(*net.TCPConn)
	must(t, c.SetKeepAlive(false))
	must(t, server.SetKeepAlive(false))
	must(t, c.SetReadBuffer(128<<10))
	go func() { _, err := server.Write(make([]byte, 16<<20)); ended <- err }()
	await(t, "a full window", func() bool { return strings.Contains(f.gateway.Run("ss", "-tonH"), "persist") })
	await(t, "the gate's note of a shut window", func() bool { return f.knowsShutWindow(t, server) })
	return ended
}

// knowsShutWindow reports whether the socket's next segment will be a probe, and the gate will take it for one.
// The socket's timer alone shows neither: it also runs while the window is only small.
func (f *fleet) knowsShutWindow(t *testing.T, c *net.TCPConn) (known bool) {
	raw, err := c.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)
		must(t, err)
		var edge uint32
		known = info.Snd_wnd == 0 && info.Unacked == 0 && f.gate.objects.ShutWindows.Lookup(uint32(fd), &edge) == nil
	}))
	return known
}

// No daemon runs. Each probe finds the lease lapsed, and the lease that it asks for lapses before the next.
func TestAClientThatReadsNothingOutlivesASilentGateway(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.IP("route change default via 10.0.3.1 rto_min 4s") // as after a few probes
	f.awaitSteering()                                            // so that it knows a front to ask
	ended := f.shutWindow(t, flow4)

	f.gateway.Sysctl("net.ipv4.tcp_retries2", "1") // or it takes many minutes
	lapse(f.gate)
	await(t, "a second probe", func() bool { return len(ended) > 0 || counters(t, f.gate)["fenced_no_lease"] > 1 })
	if len(ended) > 0 {
		t.Errorf("the gate kept in %d segments, and then: %v", counters(t, f.gate)["fenced_no_lease"], <-ended)
	}
}

// The echo of a heartbeat owes no checksum, as no frame off a real link does. So the client checks the gate's.
func TestAClientAnswersAProbeThatTheGateMadeOfAnEcho(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.client.Sysctl("net.ipv4.tcp_invalid_ratelimit", "0")
		f.gateway.Sysctl("net.ipv4.ip_default_ttl", "20")
		f.gateway.Sysctl("net.ipv6.conf.eth0.hop_limit", "20")
		f.shutWindow(t, flow)
		f.client.Run("nft", "add table inet picky; add chain inet picky in { type filter hook input priority 0; };"+
			"add rule inet picky in ip ttl < 30 drop; add rule inet picky in ip6 hoplimit < 30 drop") // the socket's own
		beat := f.heartbeat()
		lapse(f.gate)
		before := counters(t, f.gate)
		fenced, delivered := before["fenced_no_lease"], before["delivered"]
		defer func() { t.Log("before:", before, "after:", counters(t, f.gate), f.gateway.Run("ss", "-toinH")) }()
		// The lease stays lapsed until a probe has met it, since probes are few and back off.
		await(t, "a probe, and its answer", func() bool {
			now := counters(t, f.gate)
			if now["fenced_no_lease"] > fenced {
				fenced = now["fenced_no_lease"]
				await(t, "a lease", func() bool { beat(); return f.gate.Leased() })
			} else {
				lapse(f.gate)
			}
			if fenced == before["fenced_no_lease"] {
				delivered = now["delivered"] // whatever came before the first probe is no answer
			}
			return now["delivered"] > delivered
		})
	})
}

// Their timers fire together, so all find the lease lapsed, and one echo must do for all.
func TestEveryProbeThatWaitedForALeaseIsSent(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		const clients = 8
		flows, sockets := f.connectMany(flow, clients)
		for _, socket := range sockets {
			raw, err := socket.SyscallConn()
			must(t, err)
			must(t, raw.Control(func(fd uintptr) { must(t, f.gate.NoteShutWindow(int(fd), 100)) }))
		}
		heard := f.client.watchSegments()
		stamp := layers.TCPOption{OptionType: layers.TCPOptionKindTimestamps, OptionData: []byte{0, 0, 0, 7, 0, 0, 0, 1}}
		nop := layers.TCPOption{OptionType: layers.TCPOptionKindNop}
		probe := func(i uint16) {
			f.gateway.Do(func() error {
				_, _, err := run(f.gate.objects.GateEgress, leaving(reply(flows[i], layers.TCP{ACK: true, Seq: 99, Options: []layers.TCPOption{nop, nop, stamp}})))
				return err
			})
		}
		beat := f.heartbeat()
		ports := map[layers.TCPPort]bool{}
		await(t, "every probe, with its timestamp", func() bool {
			lapse(f.gate)
			for i := range uint16(clients) {
				probe(i)
			}
			await(t, "a lease", func() bool { beat(); return f.gate.Leased() })
			for _, s := range heard() {
				if lastStamp([]*layers.TCP{s}) == 7 {
					ports[s.DstPort] = true
				}
			}
			return len(ports) == clients
		})
	})
}

// A host that is cut off still has its own front's echoes, which give no lease. A probe that was sent
// for one would be kept again, and be sent for that echo's clone, for as long as the cut lasted.
func TestAProbeStaysKeptUntilAnEchoGivesALease(t *testing.T) {
	t.Parallel()
	front := distantFront{t, detachedGate(t), 0}
	probes := front.gate.objects.KeptProbes
	probe := make([]byte, probes.ValueSize())
	must(t, probes.Put(nil, probe))
	lapse(front.gate)

	front.echo(time.Minute)
	if front.gate.Leased() || counters(t, front.gate)["lease_renewed"] != 1 {
		t.Fatal("the echo must be taken, and be too late to give a lease")
	}
	if err := probes.LookupAndDelete(nil, &probe); err != nil {
		t.Errorf("the probe was sent with no lease: %v", err)
	}
}
