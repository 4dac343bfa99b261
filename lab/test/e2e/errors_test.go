package e2e

import (
	"encoding/json"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestMistakesGetClearErrorsAndCostNoConnection(t *testing.T) {
	f := startOnOne(t)
	clients := crowd.Gather(t, f.Fleet, 100)
	for _, test := range []struct {
		name string
		run  func(fleet)
	}{
		{"unknown gateway", unknownGateway},
		{"bad usage", badUsage},
		{"failure with --json", failureAsJSON},
		{"nowhere to go", nowhereToGo},
		{"missing capability", missingCapability},
		{"malformed message from a peer", malformedFromPeer},
		{"malformed message from a worker", malformedFromWorker},
		{"malformed tunnel packet", malformedPacket},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(fleet{f.Fleet, t}) })
		clients.Check()
	}
	if p := f.operate("drain", "gw1"); p.Moved != 100 {
		t.Fatalf("after all that, a drain: %+v", p)
	}
	clients.Check()
}

func unknownGateway(f fleet) {
	for _, command := range []string{"drain gw9", "undrain gw9", "move --from gw9 --count 1", "move --from gw1 --to gw9 --count 1"} {
		f.fails(1, words(command), `unknown gateway "gw9"`, "gw1, gw2")
	}
}

func badUsage(f fleet) {
	for _, command := range []string{"drain", "drain gw1 --within soon", "move --from gw1", "move --from gw1 --to gw1 --count 1", "dance"} {
		f.fails(2, words(command), "--help")
	}
}

func failureAsJSON(f fleet) {
	for _, command := range []string{"status --name absent", "lab status --name absent", "drain gw1 --name absent", "drain gw9", "undrain gw9"} {
		if r := f.Relay(words(command + " --json")...); r.Code != 1 || !json.Valid([]byte(r.Stdout)) {
			f.t.Errorf("%s: exit status %d and %q, want 1 and one JSON document", command, r.Code, r.Stdout)
		}
	}
}

func nowhereToGo(f fleet) {
	f.MustRelay("drain", "gw2")
	f.fails(1, words("drain gw1"), "nowhere to go", "gw2: it is drained")
	f.fails(1, words("move --from gw1 --to gw2 --count 1"), "nowhere to go")
	if g := f.gateway("gw1"); g.State != "serving" {
		f.t.Errorf("after the drain failed: %+v", g)
	}
	f.MustRelay("undrain", "gw2")
}

// missingCapability starts a second agent on gw1, as an operator might by hand.
func missingCapability(f fleet) {
	stores, certs := f.Access()
	agent := []string{
		filepath.Join(f.Options().BinDir, "relay"), "agent", "--name", "gw1", "--addr", f.gateway("gw1").Addr.String(),
		"--store", stores[0].String(), "--certs", certs, "--pin-dir", f.t.TempDir(), "--socket", filepath.Join(f.t.TempDir(), "socket"),
	}
	for drop, want := range map[string]string{"-net_admin": "CAP_NET_ADMIN", "-net_raw": "CAP_NET_RAW", "-bpf,-sys_admin": "CAP_BPF"} {
		argv := append([]string{"setpriv", "--bounding-set", drop}, agent...)
		expectFailure(f.t, labtest.Run(f.t, f.Command("gw1", argv...)), 1, want)
	}
	expectFailure(f.t, labtest.Run(f.t, f.Command("gw1", agent...)), 1, "bpf")
}

func malformedFromPeer(f fleet) {
	id, err := pki.Load(filepath.Join(f.Dir(), "nodes", "gw1", "certs"))
	check(f.t, err)
	gw1, gw2 := steering.Peer{Addr: f.gateway("gw1").Addr}, steering.Peer{Addr: f.gateway("gw2").Addr, Incarnation: 9}
	outcomes := make(streamOutcomes, 1)
	streams := wire.NewStreams(id, f.Dial, outcomes)
	defer streams.Close()
	for want, body := range map[string]handoff.Body{
		"no body":                    nil,
		"bucket 99999 in a fleet of": handoff.Offer{Claims: []steering.Claim{{Bucket: 99999, Epoch: 2}}},
		"certificate is not for":     handoff.Decision{Commit: true},
	} {
		streams.Send(handoff.Message{From: gw2, To: gw1, ID: 1, Body: body})
		if err := <-outcomes; err == nil || !strings.Contains(err.Error(), want) {
			f.t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

type streamOutcomes chan error

func (o streamOutcomes) Finished(_ handoff.Message, err error) { o <- err }
func (streamOutcomes) WatchLink(netip.Addr) func() bool        { return func() bool { return false } }
func (streamOutcomes) Sending(handoff.ID)                      {}

func malformedFromWorker(f fleet) {
	path, err := f.AgentSocket("gw1")
	check(f.t, err)
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
	check(f.t, err)
	link := workerlink.New(conn)
	defer link.Close()
	_, err = io.WriteString(conn, "\x00\x00\x00\x03\xff\xff\xff")
	check(f.t, err)
	if m, _, err := link.Receive(); !strings.Contains(m.GetRejected().GetReason(), "malformed") {
		f.t.Errorf("got %v, %v; want a rejection", m, err)
	}
}

func malformedPacket(f fleet) {
	drops := func() (total uint64) {
		for name, count := range f.gateway("gw1").Counters {
			if strings.Contains(name, "malformed") {
				total += count
			}
		}
		return total
	}
	before := drops()
	to := net.UDPAddrFromAddrPort(netip.AddrPortFrom(f.gateway("gw1").Addr, datapath.TunnelPort))
	check(f.t, f.Enter("front1", func() error {
		conn, err := net.DialUDP("udp", nil, to)
		if err != nil {
			return err
		}
		defer conn.Close()
		_, err = conn.Write([]byte("this is neither a header nor a packet"))
		return err
	}))
	eventually(f.t, "the gate counted a malformed packet", func() bool { return drops() == before+1 })
}
