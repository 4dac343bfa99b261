package pairs

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/labtest"
)

func (w *world) shell(node, script string) {
	w.t.Helper()
	if r := labtest.Run(w.t, w.Command(node, "sh", "-ec", script)); r.Code != 0 {
		w.t.Fatalf("on %s: %+v", node, r)
	}
}

// The detour is a VXLAN to the backend's host, as a network of pods has. Only a rule for the egress addresses leads there.
func TestNoLegIsDialledOrMovedByAnotherLinkThanTheGates(t *testing.T) {
	w := newWorldOf(t, lab.Options{Gateways: 2, Fronts: 1, EchoOnly: true, Egress: true}, func(w *world, gateway string) { w.startEdge(gateway) })
	w.shell("backbone", "ip link add overlay up type vxlan id 7 dstport 4789; ip address add 10.7.0.1/24 dev overlay")
	detour := func(gateway, verb string) {
		w.shell(gateway, fmt.Sprintf("ip rule %s from %v table 7", verb, fabric.Egress4))
	}
	for _, gateway := range []string{"gw1", "gw2"} {
		w.shell(gateway, fmt.Sprintf("ip link add overlay up type vxlan id 7 dstport 4789 remote %v; ip route add default via 10.7.0.1 dev overlay onlink table 7", backbone[0]))
	}
	w.MustRelay("drain", "gw2")
	w.MustRelay("undrain", "gw2")
	w.gather(kindsOfPair)

	const named = "leads by overlay"
	detour("gw2", "add")
	r := w.Relay("drain", "gw1", "--deadline", "5s")
	if r.Code == 0 || !strings.Contains(r.Stdout+r.Stderr, named) {
		t.Errorf("a drain to a target with that route said: %+v", r)
	}
	if r := w.Relay("lab", "doctor", "gw2"); r.Code == 0 || !strings.Contains(r.Stdout, named) {
		t.Errorf("the doctor said: %+v", r)
	}
	if err := w.tryClient(); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a new client there got error %v", err)
	}

	detour("gw1", "add")
	detour("gw2", "del")
	if r := w.Relay("drain", "gw1", "--deadline", "5s"); r.Code == 0 || !strings.Contains(r.Stdout+r.Stderr, named) {
		t.Errorf("a drain of a source whose route has changed said: %+v", r)
	}
	detour("gw1", "del")
	w.MustRelay("drain", "gw1")
	w.MustRelay("lab", "fault", "kill", "gw1")
	w.finish()
}

// tryClient returns how a client that says nothing ends.
func (w *world) tryClient() error {
	return w.Enter("client1", func() error {
		c, err := net.DialTimeout("tcp", netip.AddrPortFrom(w.vips[0], plainPort).String(), time.Minute)
		if err != nil {
			return err
		}
		defer c.Close()
		_ = c.SetDeadline(time.Now().Add(time.Minute))
		_, err = io.Copy(io.Discard, c)
		return err
	})
}
