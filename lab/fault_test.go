package lab_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

// glance is how long a test watches for something that must not happen.
const glance = 200 * time.Millisecond

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	must(conn.Write([]byte("anyone?\n")))
	check(t, conn.SetReadDeadline(time.Now().Add(glance)))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v; want silence", n, err)
	}
}

// expectLateEcho reads the answer that expectSilence did not get.
func expectLateEcho(t *testing.T, conn net.Conn) {
	t.Helper()
	check(t, conn.SetReadDeadline(time.Now().Add(patience)))
	var reply string
	if _, err := fmt.Fscanln(conn, &reply); reply != "anyone?" {
		t.Fatalf("read %q, %v", reply, err)
	}
}

// answers reports whether a node takes a connection to its own address at once.
func answers(t *testing.T, f *labtest.Fleet, node string, port uint16) bool {
	ctx, cancel := context.WithTimeout(t.Context(), glance)
	defer cancel()
	conn, err := f.DialFrom(ctx, "client1", netip.AddrPortFrom(f.MustStatus().Node(node).Addrs[0], port).String())
	return err == nil && conn.Close() == nil
}

// clockOffset goes by the date that a gateway's agent puts on its answers.
func clockOffset(t *testing.T, f *labtest.Fleet, gateway string) time.Duration {
	conn := dial(t, f, "client1", f.MustStatus().Node(gateway).Addrs[0], monitor.AgentPort)
	must(io.WriteString(conn, "GET /healthz HTTP/1.0\r\n\r\n"))
	answer := must(http.ReadResponse(bufio.NewReader(conn), nil)) //nolint:bodyclose // the connection ends with the test
	return time.Until(must(http.ParseTime(answer.Header.Get("Date"))))
}

func pidsOf(f *labtest.Fleet, node string, roles ...string) (pids []int) {
	for _, p := range f.MustStatus().Node(node).Processes {
		if slices.Contains(roles, p.Role) {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

func TestPowerLoss(t *testing.T) {
	t.Parallel()
	f := labtest.Start(t, small)
	before := f.MustStatus()
	conn := dial(t, f, "client1", before.VIP4, 7000)
	mustEcho(t, conn)
	pinned := pinMap(t, filepath.Join(f.Dir(), "nodes/gw1/run/bpf/witness"))
	file := filepath.Join(f.Dir(), "nodes/gw1/disk/file")
	check(t, os.WriteFile(file, nil, 0o600))

	anyAlive := watch(t, before.Node("gw1").PIDs...)
	f.MustRelay("lab", "fault", "kill", "gw1")
	expectSilence(t, conn) // neither a FIN nor a reset
	if n := f.MustStatus().Node("gw1"); n.State != "killed" || anyAlive() {
		t.Errorf("after kill: %+v", n)
	}
	eventually(t, "the pinned map is freed", func() bool {
		m, err := ebpf.NewMapFromID(pinned)
		m.Close()
		return errors.Is(err, os.ErrNotExist)
	})

	f.MustRelay("lab", "fault", "restart", "gw1")
	if n := f.MustStatus().Node("gw1"); n.State != "running" || len(n.PIDs) != len(before.Node("gw1").PIDs) {
		t.Errorf("after restart: %+v", n)
	}
	must(os.Stat(file))
	if r := f.Relay("lab", "fault", "restart", "gw1", "--wipe"); r.Code != 1 {
		t.Errorf("restarting a running node: %+v", r)
	}

	check(t, f.Fault(t.Context(), "kill", "gw1", ""))
	f.MustRelay("lab", "fault", "restart", "gw1", "--wipe")
	if _, err := os.Stat(file); err == nil {
		t.Error("the disk survived --wipe")
	}
}

func pinMap(t *testing.T, path string) ebpf.MapID {
	m := must(ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: 4, MaxEntries: 1}))
	defer m.Close()
	check(t, m.Pin(path))
	id, _ := must(m.Info()).ID()
	return id
}

func TestFaults(t *testing.T) {
	t.Parallel()
	f := labtest.Start(t, lab.Options{Gateways: 1, Fronts: 2, Clients: 2, Workers: 2})
	s := f.MustStatus()
	fault := func(t *testing.T, action, node, peer string) {
		t.Helper()
		check(t, f.Fault(t.Context(), action, node, peer))
	}

	t.Run("pause", func(t *testing.T) {
		conn := dial(t, f, "client1", s.VIP4, 7000)
		fault(t, "pause", "gw1", "")
		dial(t, f, "client1", s.Node("gw1").Addrs[0], 7000) // its kernel still answers
		expectSilence(t, conn)
		if state := f.MustStatus().Node("gw1").State; state != "paused" {
			t.Errorf("gw1 is %s", state)
		}
		fault(t, "resume", "gw1", "")
		expectLateEcho(t, conn)
	})

	t.Run("freeze", func(t *testing.T) {
		conn := dial(t, f, "client1", s.VIP4, 7000)
		fault(t, "freeze", "gw1", "")
		expectSilence(t, conn)
		if state := f.MustStatus().Node("gw1").State; state != "paused" || answers(t, f, "gw1", 7000) {
			t.Errorf("gw1 is %s, or its kernel answers", state)
		}
		fault(t, "thaw", "gw1", "")
		expectLateEcho(t, conn)
	})

	t.Run("filter", func(t *testing.T) {
		for traffic, sparesOtherPorts := range map[string]bool{"tcp/7400": true, "": false} {
			fault(t, "filter", "gw1", traffic)
			if answers(t, f, "gw1", 7400) || !sparesOtherPorts && answers(t, f, "gw1", 7000) {
				t.Errorf("gw1 answers through the filter %q", traffic)
			} else if sparesOtherPorts {
				dial(t, f, "client1", s.Node("gw1").Addrs[0], 7000)
			}
			mustEcho(t, dial(t, f, "client1", s.VIP6, 7000))
			fault(t, "unfilter", "gw1", "")
			dial(t, f, "client1", s.Node("gw1").Addrs[0], 7400)
		}
	})

	t.Run("a certificate", func(t *testing.T) {
		for _, action := range []string{"expire-cert", "renew-cert"} {
			fault(t, action, "gw1", "")
			if expiry := must(pki.Load(filepath.Join(f.Dir(), "nodes/gw1/certs"))).Certificate().NotAfter; expiry.Before(time.Now()) != (action == "expire-cert") {
				t.Errorf("after %s it is valid until %v", action, expiry)
			}
		}
	})

	t.Run("a clock", func(t *testing.T) {
		for _, step := range []struct {
			action, by string
			want       time.Duration
		}{{"clock-ahead", "48h", 48 * time.Hour}, {"clock-behind", "5h", -5 * time.Hour}, {"clock-right", "", 0}} {
			fault(t, step.action, "gw1", step.by)
			if got := clockOffset(t, f, "gw1").Round(time.Hour); got != step.want {
				t.Errorf("after %s %s, the agent's clock is %v ahead", step.action, step.by, got)
			}
		}
	})

	t.Run("cut a client from a gateway", func(t *testing.T) {
		inBothFamilies(t, s, func(t *testing.T, addr func(string) netip.Addr) {
			conn := dial(t, f, "client1", addr("vip"), 7000)
			fault(t, "cut", "gw1", "client1")
			expectSilence(t, conn)
			mustEcho(t, dial(t, f, "client2", addr("vip"), 7000))
			fault(t, "heal", "client1", "gw1")
			expectLateEcho(t, conn)
		})
	})

	t.Run("cut a client from everyone", func(t *testing.T) {
		conn := dial(t, f, "client1", s.VIP4, 7000)
		fault(t, "cut", "client1", "")
		expectSilence(t, conn)
		fault(t, "heal", "client1", "")
		expectLateEcho(t, conn)
	})

	t.Run("a dead front gets no traffic", func(t *testing.T) {
		for _, front := range []string{"front1", "front2"} {
			fault(t, "kill", front, "")
			for range 16 {
				mustEcho(t, dial(t, f, "client1", s.VIP4, 7000))
				mustEcho(t, dial(t, f, "client1", s.VIP6, 7000))
			}
			fault(t, "restart", front, "")
		}
	})

	t.Run("a daemon alone", func(t *testing.T) {
		for node, daemon := range map[string]string{"gw1": "agent", "front1": "front", "store1": "store"} {
			old, workers := pidsOf(f, node, daemon), pidsOf(f, node, "echo", "tidewater")
			isAlive := watch(t, old...)
			fault(t, "kill-agent", node, "")
			if len(old) != 1 || isAlive() || len(pidsOf(f, node, daemon)) != 0 {
				t.Errorf("the %s outlived kill-agent", daemon)
			}
			fault(t, "restart-agent", node, "")
			if len(pidsOf(f, node, daemon)) != 1 || !slices.Equal(workers, pidsOf(f, node, "echo", "tidewater")) {
				t.Errorf("after restart-agent: %+v", f.MustStatus().Node(node))
			}
		}
	})

	t.Run("workers", func(t *testing.T) {
		fault(t, "kill-worker", "gw1", "")
		old := pidsOf(f, "gw1", "echo", "tidewater")
		if len(old) != 2 {
			t.Errorf("%d workers are left of 4", len(old))
		}
		anyAlive := watch(t, old...)
		fault(t, "restart-workers", "gw1", "")
		if now := pidsOf(f, "gw1", "echo", "tidewater"); len(now) != 4 || anyAlive() {
			t.Errorf("workers were %v and are %v", old, now)
		}
	})
}
