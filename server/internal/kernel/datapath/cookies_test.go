package datapath

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// Linux 6.1 goes by the acknowledgement less the sequence number, so it takes the cookie from any segment of a
// client that has received as much as it has sent. Some later kernels turn that down, so the test counts a try.
func TestAnOwnersKernelSeesNoLaterSegmentThatPassesForTheCookie(t *testing.T) {
	t.Parallel()
	f, late, noted := awaitLatecomer(t, flow4)
	echo(t, late, 100, func() {
		await(t, "the latecomer to be noted", func() bool { return slices.Contains(noted(), flow4) })
		f.peerHost.Sysctl("net.ipv4.tcp_syncookies", "2")
		echo(t, f.client.dial(neighbourOf(flow4)), 1, func() {})
		must(t, f.gate.SetFlow(flow4, steering.Route{Kind: steering.Local}))
	})
	_, err := late.Write([]byte("?")) // which acknowledges the echo
	must(t, err)
	answered := make(chan error, 1)
	go func() { _, err := late.Read(make([]byte, 1)); answered <- err }()
	tried := func() bool {
		return f.peerHost.statistic("TcpExtSyncookiesRecv")+f.peerHost.statistic("TcpExtSyncookiesFailed") > 1
	}
	if await(t, "either gateway to get it", func() bool { return len(answered) > 0 || tried() }); tried() {
		t.Errorf("the owner's kernel may take a connection that the source is serving")
	}
}

// lookForCookies has the peer's listener send a cookie, which makes its kernel look for them. It has then taken one.
func (f *fleet) lookForCookies(t *testing.T, flow steering.Flow) {
	f.peerHost.Sysctl("net.ipv4.tcp_syncookies", "2")
	echo(t, f.client.dial(neighbourOf(flow)), 1, func() {})
}

// While the source is fenced, the client repeats its first segment.
func TestNothingMakesAnOwnerTakeALatecomerThatItsSourceHas(t *testing.T) {
	t.Parallel()
	repeatSYN := func(t *testing.T, f *fleet) {
		var syn wholeHeader
		must(t, f.gate.objects.LastSyns.Lookup(uint32(layout.Hash(flow4)>>32)%f.gate.objects.LastSyns.MaxEntries(), &syn))
		seq := syn.seq()
		sent := counters(t, f.peer)["sent"]
		f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true, Seq: seq, Options: []layers.TCPOption{mss1460}}, nil))
		await(t, "the owner's SYN-ACK", func() bool { return counters(t, f.peer)["sent"] > sent })
		if n, err := f.peer.Sent(); n <= sent {
			t.Errorf("read alone, the counter is %d, and was %d: %v", n, sent, err)
		}
	}
	for name, meanwhile := range map[string]func(*testing.T, *fleet){
		"a repeat of its SYN, which draws the same cookie": repeatSYN,
		"a half-open socket": func(t *testing.T, f *fleet) {
			f.peerHost.Sysctl("net.ipv4.tcp_syncookies", "1")
			repeatSYN(t, f)
		},
		"another refusal": func(_ *testing.T, f *fleet) {
			f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{ACK: true, Seq: 1, Ack: 1}, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, late, noted := awaitLatecomer(t, flow4)
			f.client.Run("nft", "table inet deaf { chain in { type filter hook input priority 0; tcp dport "+
				fmt.Sprint(flow4.Client.Port())+" tcp flags & syn == syn drop; }; }")
			echo(t, late, 100, func() {
				await(t, "the latecomer to be noted", func() bool { return slices.Contains(noted(), flow4) })
				f.lookForCookies(t, flow4)
				meanwhile(t, f)
				taken := func() bool { return f.peerHost.statistic("TcpExtSyncookiesRecv") > 1 }
				repeats := f.client.statistic("TcpRetransSegs")
				await(t, "a repeat", func() bool { return f.client.statistic("TcpRetransSegs") > repeats+1 || taken() })
				if taken() {
					t.Fatal("both gateways have the latecomer, and its first bytes")
				}
				must(t, f.gate.SetFlow(flow4, steering.Route{Kind: steering.Local}))
			})
		})
	}
}

var mss1460 = layers.TCPOption{OptionType: layers.TCPOptionKindMSS, OptionLength: 4, OptionData: []byte{0x05, 0xb4}}

func TestAnUnheardOwnerDoesNotTakeItsSuccessorsCookie(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		for _, h := range []*host{f.gateway, f.peerHost} {
			h.Sysctl("net.ipv4.tcp_syncookies", "2")
			h.serveEcho(flow.Service)
		}
		old := f.client.dial(flow)
		echo(t, old, 1, func() {})
		f.succeed(t)
		delivered := counters(t, f.gate)["delivered"]
		echo(t, f.client.dial(neighbourOf(flow)), 1, func() {})
		await(t, "the copy", func() bool { return counters(t, f.gate)["delivered"] > delivered })
		if echo(t, old, 1, func() {}); f.gateway.statistic("TcpExtSyncookiesRecv") > 1 {
			t.Error("both gateways have the new client")
		}
	})
}

// The dead gateway may have acted on those bytes.
func TestADeadGatewaysClientIsResetThoughItsSegmentPassesForACookie(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.Sysctl("net.ipv4.tcp_syncookies", "2")
		f.gateway.serve(flow.Service, func(net.Conn) { <-t.Context().Done() })
		f.peerHost.serveEcho(flow.Service)
		c := f.client.dial(flow)
		await(t, "a connection", func() bool { return f.gateway.statistic("TcpExtSyncookiesRecv") == 1 })
		routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2})
		f.steerAll(peerAddr, 2)
		f.lookForCookies(t, flow)

		must(t, c.SetDeadline(time.Now().Add(patience)))
		_, err := c.Write([]byte{1})
		must(t, err)
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("got %v, want a reset", err)
		}
	})
}

// On real hosts it is the owner's kernel that refuses the cookie, and not its gate. This one's has them off, so it does too.
// To have sent none is not enough: five minutes after boot, when jiffies wrap, every listener looks for them.
func TestALatecomerReachesItsSourceBetweenHostsWithKernelsOfTheirOwn(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f, late, noted := awaitLatecomerOf(t, flow, func(h *host) {
			h.config.OwnKernel = true
			h.Sysctl("net.ipv4.tcp_syncookies", "0") // the source turns them on
		})
		echo(t, late, 100, func() {
			await(t, "the latecomer to be noted", func() bool { return slices.Contains(noted(), flow) })
			must(t, f.gate.SetFlow(flow, steering.Route{Kind: steering.Local}))
		})
		if f.peerHost.statistic("TcpOutRsts") == 0 {
			t.Error("the owner's kernel was not asked")
		}
	})
}

// Its gate keeps the second segment from the half-open socket, and must not give up the first with it.
func TestASuccessorsClientMayLoseItsLastACKAndItsFirstSegment(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.succeed(t)
	f.peerHost.serveEcho(flow4.Service)
	f.router.Run("nft", "table inet loss { chain through { type filter hook forward priority 0; "+
		fmt.Sprint("tcp sport ", flow4.Client.Port())+" tcp flags & syn == 0 numgen inc mod 1000 0-1 drop; }; }")
	c := f.client.dial(flow4)
	for _, b := range []string{"a", "b"} {
		_, err := c.Write([]byte(b))
		must(t, err)
	}
	got := make([]byte, 2)
	if _, err := io.ReadFull(c, got); err != nil || string(got) != "ab" {
		t.Errorf("%q came back, and %v", got, err)
	}
}
