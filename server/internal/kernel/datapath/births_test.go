package datapath

import (
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestBirthsOutliveTheAgentAndAreNeverAnotherFlows(t *testing.T) {
	h := loneHost(t, gateAddr)
	g, r := h.openGate(), rand.New(rand.NewPCG(1, 2))
	births := map[steering.Flow]time.Duration{}
	for i := range 1000 {
		f := randomFlow(r)
		births[f] = time.Duration(i-500)*24*time.Hour + time.Microsecond // some before the boot
		g.SetBirth(f, births[f])
	}
	must(t, g.Close())

	g = h.openGate()
	forgotten := 0
	for f, want := range births {
		if got := g.Birth(f); got == 0 {
			forgotten++
		} else if got != want {
			t.Errorf("%v began at %v, and not %v", f, want, got)
		}
		if other := randomFlow(r); g.Birth(other) != 0 {
			t.Errorf("%v never began, but has %v", other, g.Birth(other))
		}
	}
	if forgotten > 25 { // about 8 share a word
		t.Errorf("%d of %d were forgotten", forgotten, len(births))
	}
}

func TestAFloodOverwritesNoConnectionsBirth(t *testing.T) {
	g, r := detachedGate(t), rand.New(rand.NewPCG(1, 2))
	flood := func() {
		for range 8 * len(g.births) {
			g.SetBirth(randomFlow(r), time.Hour)
		}
	}
	g.SetBirth(flow4, time.Minute)
	g.KeepBirth(flow4, time.Minute)
	if flood(); g.Birth(flow4) != time.Minute {
		t.Errorf("it began at %v", g.Birth(flow4))
	}
	g.SetBirth(flow4, 2*time.Minute)
	if flood(); g.Birth(flow4) == time.Minute {
		t.Error("the tuple's next connection has the age of its last")
	}
}

// No agent reads the gate's notes here, and the tables have the time of the tuple's last connection.
func TestASocketKnowsItsBirthWhateverTheTablesSay(t *testing.T) {
	for name, cookies := range map[string]string{"request sockets": "0", "cookies": "2"} {
		t.Run(name, func(t *testing.T) {
			eachFamily(t, func(t *testing.T, flow steering.Flow) {
				f := newFleet(t)
				f.gateway.Sysctl("net.ipv4.tcp_syncookies", cookies)
				f.gate.KeepBirth(flow, time.Microsecond)
				bound := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
					return c.Control(func(fd uintptr) { must(t, unix.BindToDevice(int(fd), "eth0")) })
				}}
				var ln net.Listener
				f.gateway.Do(func() (err error) { ln, err = bound.Listen(t.Context(), "tcp", flow.Service.String()); return err })
				defer ln.Close()
				birth := func() (at time.Duration) {
					f.gateway.Do(func() error { at = f.gate.Birth(flow); return nil })
					return at
				}

				before := sinceBoot(t)
				f.client.dial(flow) // it says nothing, and is not accepted
				await(t, "its birth to be noted", func() bool { return birth() != time.Microsecond })
				if got := birth(); got < before-time.Second || got > sinceBoot(t) {
					t.Errorf("it began at %v, and not %v", before, got)
				}

				c, err := ln.Accept()
				must(t, err)
				defer c.Close()
				raw, err := c.(*net.TCPConn).SyscallConn()
				must(t, err)
				must(t, raw.Control(func(fd uintptr) { f.gate.SetSocketBirth(int(fd), -time.Hour) }))
				if got := birth(); got != -time.Hour {
					t.Errorf("one that moved here, and is older than the boot, began at %v", got)
				}
			})
		})
	}
}

func sinceBoot(t *testing.T) time.Duration {
	var ts unix.Timespec
	must(t, unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts))
	return time.Duration(ts.Nano())
}

// Its ACK is overtaken by another SYN for the same tuple.
func TestASocketIsDatedByTheCookieThatOpenedIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.Sysctl("net.ipv4.tcp_syncookies", "2")
	f.gateway.serveEcho(flow4.Service)
	f.client.Run("nft", "add table inet lossy; add chain inet lossy out { type filter hook output priority 0; };"+
		"add rule inet lossy out tcp flags & syn == 0 drop")
	c := f.client.dial(flow4)
	time.Sleep(100 * time.Millisecond) // more than reading two clocks can be out by
	between := sinceBoot(t)
	time.Sleep(100 * time.Millisecond)
	answered := counters(t, f.gate)["handshakes_noted"]
	f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true, Seq: 7}, nil))
	await(t, "the second cookie", func() bool { return counters(t, f.gate)["handshakes_noted"] > answered })
	f.client.Run("nft", "delete table inet lossy")
	echo(t, c, 100, func() {})

	var born time.Duration
	await(t, "its birth to be noted", func() bool {
		f.gateway.Do(func() error { born = f.gate.Birth(flow4); return nil })
		return born != 0
	})
	if born > between {
		t.Errorf("it began before %v, and is dated %v", between, born)
	}
}

// The client's ACK is late, so the kernel repeats its SYN-ACK, and meanwhile the gate's programs are replaced.
func TestASocketIsDatedByItsFirstSYNACKAcrossARestart(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		f.client.Run("nft", "add table inet lossy; add chain inet lossy out { type filter hook output priority 0; };"+
			"add rule inet lossy out tcp flags & syn == 0 drop")
		before := sinceBoot(t)
		c := f.client.dial(flow)
		time.Sleep(100 * time.Millisecond) // more than reading two clocks can be out by
		between, answered := sinceBoot(t), counters(t, f.gate)["handshakes_noted"]
		if flow == flow4 { // or the time of its last SYN would do
			f.client.sendRaw(segment(flow.Client, flow.Service, layers.TCP{SYN: true, Seq: 7}, nil))
		}
		await(t, "the repeat", func() bool { return counters(t, f.gate)["handshakes_noted"] > answered })
		must(t, f.gate.Close())
		f.gate = f.gateway.openGate()
		f.client.Run("nft", "delete table inet lossy")
		echo(t, c, 100, func() {})

		var born time.Duration
		await(t, "its birth to be noted", func() bool {
			f.gateway.Do(func() error { born = f.gate.Birth(flow); return nil })
			return born != 0
		})
		if born < before-100*time.Millisecond || born > between {
			t.Errorf("it began between %v and %v, and is dated %v", before, between, born)
		}
	})
}
