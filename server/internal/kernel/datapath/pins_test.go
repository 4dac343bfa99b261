package datapath

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestGateRemembersAcrossARestart(t *testing.T) {
	h := loneHost(t, gateAddr)
	g := h.openGate()
	incarnation := g.Incarnation()
	record := steering.Record{Phase: steering.Committed, ID: 1<<63 + 5, Peer: steering.Peer{Addr: peerAddr, Incarnation: 7}}
	routes := []steering.Route{{}, local, inherited, forward, inHandoff}
	flows := map[steering.Flow]steering.Route{}
	r := rand.New(rand.NewPCG(1, 2))
	for i := range 3000 {
		f := randomFlow(r)
		flows[f] = routes[i%len(routes)]
		must(t, g.SetFlow(f, flows[f]))
	}
	g.SetBucket(7, forward)
	g.SetRecord(steering.Slots-1, record)
	must(t, g.SetMember(frontAddr, true))
	must(t, g.SetMember(frontAddr, true))
	must(t, g.Close())

	g = h.openGate()
	if got, err := g.Flows(); err != nil || !maps.Equal(got, flows) {
		t.Errorf("%d flows, error %v; want the %d that were set", len(got), err, len(flows))
	}
	if got, err := g.Members(); err != nil || !slices.Equal(got, []netip.Addr{frontAddr}) {
		t.Errorf("members %v, error %v", got, err)
	}
	if g.Bucket(7) != forward || g.Record(steering.Slots-1) != record || g.Incarnation() != incarnation {
		t.Errorf("bucket %v, record %v, incarnation %d", g.Bucket(7), g.Record(steering.Slots-1), g.Incarnation())
	}
	if detachedGate(t).Incarnation() == incarnation {
		t.Error("new maps have the old incarnation")
	}
}

func (h *host) wantOnlyProgram(program *ebpf.Program) {
	h.t.Helper()
	if got, want := h.ingressPrograms(), programID(h.t, program); !slices.Equal(got, []ebpf.ProgramID{want}) {
		h.t.Errorf("attached: %v, want only %d", got, want)
	}
}

func TestAttachReplacesTheEarlierProgram(t *testing.T) {
	h := loneHost(t, frontAddr)
	f := h.openFront()
	f.Steer(7, gateAddr, 9)
	must(t, f.Close())

	f = h.openFront()
	h.wantOnlyProgram(f.objects.FrontIngress)
	if owner, epoch := f.Steering(7); owner != gateAddr || epoch != 9 {
		t.Errorf("steering %v at epoch %d", owner, epoch)
	}

	h.IP("link del eth0", "link add eth0 type veth")
	h.wantOnlyProgram(h.openFront().objects.FrontIngress)
}

func TestLostHandshakesAreReportedToTheNextAgent(t *testing.T) {
	h := loneHost(t, gateAddr)
	g := h.openGate()
	g.SetBucket(layout.Bucket(flow4), local)
	room := int(g.objects.Handshakes.MaxEntries()) / noteSize
	v, _, err := g.objects.GateEgress.Benchmark(leaving(reply(flow4, synAck)), room+10, nil)
	if err != nil || verdict(v) != pass {
		t.Fatalf("with a full ring: verdict %d, error %v", v, err)
	}
	must(t, g.Close())

	g = h.openGate()
	c := counters(t, g) // a signal makes a benchmark begin again, so it may have sent more
	if notes, lost := countHandshakes(g); notes != room || !lost || c["handshakes_lost"] < 10 || c["handshakes_lost"] != c["sent"]-uint64(room) {
		t.Errorf("%d notes of %d, lost=%v, counters %v", notes, room, lost, counters(t, g))
	}
	if notes, lost := countHandshakes(g); notes != 0 || lost {
		t.Errorf("asked again: %d notes, lost=%v", notes, lost)
	}
}

func TestOpenSaysWhatIsWrong(t *testing.T) {
	h := loneHost(t, gateAddr)
	h.openGate()
	for want, change := range map[string]func(*Config){
		"another agent is running": func(*Config) {},
		"256 buckets, not 512":     func(c *Config) { c.Layout.Buckets = 512 },
		"another hash key":         func(c *Config) { c.Layout.HashKey[0]++ },
		"a power of two":           func(c *Config) { c.Layout.Buckets = 100 },
		"1 to 16 VIPs":             func(c *Config) { c.Layout.VIPs = nil },
		"must be IPv4":             func(c *Config) { c.Addr = client6 },
		`link "eth9"`:              func(c *Config) { c.Link = "eth9" },
		"is not on bpffs":          func(c *Config) { c.PinDir = t.TempDir() + "/not/made" },
	} {
		c := h.config
		change(&c)
		err := h.Enter(func() error {
			_, err := OpenGate(c)
			return err
		})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error %v, want %q", err, want)
		}
	}
}

func TestProbeNamesMissingCapabilities(t *testing.T) {
	runtime.LockOSThread() // for good: the thread ends with the test
	var none [2]unix.CapUserData
	must(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]))
	if err := probe("/"); err == nil || !strings.Contains(err.Error(), "CAP_NET_ADMIN CAP_BPF") {
		t.Errorf("error %v", err)
	}
}
