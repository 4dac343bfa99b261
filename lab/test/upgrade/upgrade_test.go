package upgrade

import (
	"fmt"
	"maps"
	"net"
	"os/exec"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/version"
	"github.com/tidewater/relay/server/lab/labtest"
)

func TestAFleetIsUpgradedAndRolledBackWhileConnectionsMove(t *testing.T) {
	t.Parallel()
	next := build(t, "next", nextRelease)
	f := start(t)
	logins := f.MustStatus().Logins
	stop := f.keepMoving()
	defer stop()

	for _, relay := range []string{next, current(t)} {
		f.install(relay)
		for _, node := range []string{"gw1", "front1", "gw2", "front2", "gw3"} {
			f.MustRelay("version", "--can-replace", f.pinDir(node))
			before := f.pins(node)
			f.MustRelay("lab", "fault", "restart-agent", node)
			swapped := f.pins(node)
			f.checkClients()
			after := f.pins(node)

			if !maps.Equal(before.maps, after.maps) || !maps.Equal(before.links, after.links) {
				t.Errorf("%s did not keep its maps and links: %v, then %v", node, before, after)
			}
			for name, id := range before.programs {
				if now := after.programs[name]; now == id || now == 0 {
					t.Errorf("%s runs no new %s program", node, name)
				}
			}
			if counts := after.added > swapped.added; counts != (relay == next) {
				t.Errorf("%s runs the wrong build's programs: the added map went from %d to %d", node, swapped.added, after.added)
			}
		}
	}
	if stop() == 0 {
		t.Error("no move succeeded meanwhile")
	}

	// One gateway of each build, and handoffs both ways between them.
	f.install(next)
	f.MustRelay("lab", "fault", "restart-agent", "gw2")
	for _, command := range []string{"drain gw3", "drain gw1", "undrain gw1", "drain gw2", "lab fault kill gw2"} {
		f.MustRelay(strings.Fields(command)...)
	}
	f.checkClients()
	if now := f.MustStatus().Logins; now != logins {
		t.Errorf("%d logins became %d", logins, now)
	}
}

// keepMoving moves connections round the gateways. A move may fail when its agent is replaced.
func (f fleet) keepMoving() (stop func() (succeeded int)) {
	var stopped atomic.Bool
	var moving sync.WaitGroup
	succeeded := 0
	moving.Go(func() {
		for i := 0; !stopped.Load(); i++ {
			if f.Relay("move", "--from", []string{"gw1", "gw2", "gw3"}[i%3], "--count", "50").Code == 0 {
				succeeded++
			}
		}
	})
	return func() int {
		stopped.Store(true)
		moving.Wait()
		return succeeded
	}
}

func TestAnIncompatibleBuildIsRefusedAndTouchesNothing(t *testing.T) {
	t.Parallel()
	far := build(t, "far", farRelease)
	refusals := map[string][]string{
		build(t, "reshaped", reshaped): {`another shape of "counters"`, "reboot this node"},
		far:                            {fmt.Sprintf("the fleet has version %d of the wire protocol", version.Wire.Newest), "relay far speaks versions 98 to 99", "go back"},
	}
	f := start(t)
	for relay, phrases := range refusals {
		for _, node := range []string{"gw1", "front1"} {
			before := f.pins(node)
			f.install(relay)
			refused(t, f.Relay("version", "--can-replace", f.pinDir(node)), phrases...)
			refused(t, f.Relay("lab", "fault", "restart-agent", node), phrases...)
			if after := f.pins(node); !reflect.DeepEqual(before, after) {
				t.Errorf("%s had %v, and has %v", node, before, after)
			}
			f.checkClients()
			f.install(current(t))
			f.MustRelay("lab", "fault", "restart-agent", node)
		}
	}
	refused(t, labtest.Run(t, exec.Command(far, "drain", "gw1", "--name", f.Options().Name)), refusals[far]...)
	f.MustRelay("drain", "gw1")
	f.checkClients()
}

func TestIncompatibleCallersAndWorkersAreRefused(t *testing.T) {
	f := start(t) // not in parallel, since it changes what this process speaks
	defer func(was version.Span) { version.Wire = was }(version.Wire)
	version.Wire = version.Only(99)
	_, certs := f.Access()
	id, err := pki.Load(certs)
	check(t, err)
	pool := wire.NewPool(id, f.Dial)
	defer pool.Close()

	gw1 := f.MustStatus().Node("gw1").Addrs[0]
	_, asking := pool.Status(t.Context(), gw1)
	draining := pool.Call(gw1, func(conn grpc.ClientConnInterface) error {
		stream, err := wire.NewAgentClient(conn).Drain(t.Context(), &wire.DrainRequest{})
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	})
	for _, err := range []error{asking, draining} {
		if err == nil || !strings.Contains(err.Error(), "the caller has version 99 of the wire protocol") {
			t.Errorf("error %v", err)
		}
	}

	socket, err := f.AgentSocket("gw1")
	check(t, err)
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	check(t, err)
	link := workerlink.New(conn)
	defer link.Close()
	check(t, link.Send(&workerlink.Message{Body: &workerlink.Message_Hello{Hello: &workerlink.Hello{Version: 99}}}, workerlink.NoFD))
	if m, _, err := link.Receive(); !strings.Contains(m.GetRejected().GetReason(), "the worker has version 99 of the worker protocol") {
		t.Errorf("got %v, %v", m, err)
	}
}

func refused(t *testing.T, r labtest.Result, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if r.Code != 1 || !strings.Contains(r.Stderr, phrase) {
			t.Errorf("exit status %d, want 1 and %q; it said: %s", r.Code, phrase, r.Stderr)
		}
	}
}
