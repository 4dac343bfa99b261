package faults

import (
	"context"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// Each of these tests kills a gateway that alone knows where some stragglers are.

func TestStragglersOutliveTheirOwnerAndTheStore(t *testing.T) {
	r := rig.Start(t, fewBuckets(2))
	stragglers, lost := r.Split(64, "gw1")
	strand(t, r, "gw1")

	r.Do("kill", "gw2", "store1")
	r.Do("restart-wiped", "store1")
	r.Do("restart", "gw2")
	awaitRestored(t, r)
	awaitServiceBy(t, r, "gw2", "gw1")
	nudge(r, stragglers)
	r.ExpectResets(lost)
	release(t, r, stragglers, "gw1")
}

func TestStragglersOfTwoHoldersOutliveTheirOwner(t *testing.T) {
	r := rig.Start(t, fewBuckets(3))
	r.MustRelay("drain", "gw2")
	r.MustRelay("drain", "gw3")
	first := r.Connect(32)
	r.MustRelay("undrain", "gw2")
	strand(t, r, "gw1")
	second := r.Connect(32)
	r.MustRelay("undrain", "gw3")
	strand(t, r, "gw2")
	lost := r.Connect(32)

	r.Do("kill", "gw3")
	r.Do("restart", "gw3")
	awaitServiceBy(t, r, "gw3", "gw1", "gw2")
	stragglers := slices.Concat(first, second)
	nudge(r, stragglers)
	r.ExpectResets(lost)
	release(t, r, stragglers, "gw1", "gw2")
}

// The successor cannot ask, so it serves new clients and resets nobody. Neither its
// agent's restart nor its own death may make it, or the next successor, forget that.
func TestStragglersOutliveTheirOwnerWhileTheirAgentIsDown(t *testing.T) {
	r := rig.Start(t, fewBuckets(3))
	r.MustRelay("drain", "gw2")
	r.MustRelay("drain", "gw3")
	stragglers := r.Connect(32)
	r.MustRelay("undrain", "gw2")
	strand(t, r, "gw1")
	lost := r.Connect(32)
	r.MustRelay("undrain", "gw3")
	r.Do("kill-agent", "gw1")

	killed := time.Now()
	r.Do("kill", "gw2")
	if outage := r.AwaitService().Sub(killed); outage > 15*time.Second {
		t.Errorf("its buckets were unserved for %v; the promise is 15s", outage)
	}
	r.Do("kill", "gw3")
	r.Do("restart", "gw3")
	r.AwaitService()
	r.Do("restart-agent", "gw3")
	before := r.Gateway("gw3").Counters["delivered"]
	nudge(r, stragglers)
	r.Eventually("the successor got their packets", func() bool {
		return r.Gateway("gw3").Counters["delivered"] >= before+uint64(len(stragglers))
	})

	r.Do("restart-agent", "gw1")
	r.ExpectResets(lost)
	release(t, r, stragglers, "gw1")
}

// The successor answers these, though the holder still has their tuples pinned, and will list them.
func TestAConnectionOnAnEndedStragglersTupleOutlivesTheHoldersList(t *testing.T) {
	r := rig.Start(t, fewBuckets(3))
	r.MustRelay("drain", "gw2")
	r.MustRelay("drain", "gw3")
	conns := r.Connect(16)
	r.MustRelay("undrain", "gw2")
	strand(t, r, "gw1")
	r.MustRelay("undrain", "gw3")
	r.Do("kill-agent", "gw1")
	for _, c := range conns {
		r.Check(crowd.Reset(c))
	}
	has := func(gateway string) bool {
		clients := r.Clients(gateway)
		return slices.ContainsFunc(conns, func(c net.Conn) bool { return slices.Contains(clients, rig.ClientAddr(c)) })
	}
	r.Eventually("the stragglers had ended", func() bool { return !has("gw1") })

	r.Do("kill", "gw2")
	for i, c := range conns {
		conns[i] = redial(t, r, c)
	}
	r.AwaitService()
	r.ExpectEchoes(conns)
	if has("gw1") {
		t.Fatal("the holder has these connections too")
	}
	r.Do("restart-agent", "gw1")
	nudge(r, conns)
	release(t, r, conns, "gw1")
}

// The clients are idle, so only a keepalive can show which of two sockets is theirs.
func TestAConnectionOutlivesTheSocketThatItsClientGaveUpOnAnUnheardGateway(t *testing.T) {
	r, conns := reusePortsInAFreeze(t, 0)
	thawAndDrain(r, "gw1")
	r.ExpectEchoes(conns)
}

func TestAClientThatIsCutOffHoldsUpNoDrainOfTheSocketThatItGaveUp(t *testing.T) {
	r, conns := reusePortsInAFreeze(t, 3*time.Second) // by when gw1 has proved again that it has no successor
	r.Do("cut", "client1")
	thawAndDrain(r, "gw1")
	r.Do("heal", "client1")
	r.ExpectEchoes(conns)
}

// reusePortsInAFreeze returns connections to gw2, whose clients gave up others on gw1 when that froze.
func reusePortsInAFreeze(t *testing.T, freezeAfter time.Duration) (*rig.Rig, []net.Conn) {
	options := fewBuckets(2)
	options.Grace = time.Minute
	r := rig.Start(t, options)
	r.MustRelay("drain", "gw2")
	conns := r.Connect(16)
	reservePorts(r, conns)
	time.Sleep(freezeAfter)
	r.MustRelay("undrain", "gw2")
	r.Do("freeze", "gw1")
	for _, c := range conns {
		r.Check(crowd.Reset(c))
	}
	r.AwaitService()
	for i, c := range conns {
		conns[i] = redial(t, r, c)
		r.Check(conns[i].(*net.TCPConn).SetKeepAlive(false))
	}
	r.ExpectEchoes(conns)
	return r, conns
}

func thawAndDrain(r *rig.Rig, gateway string) {
	r.Do("thaw", gateway)
	r.Eventually(gateway+" was back", func() bool { return r.Gateway(gateway).State == "serving" })
	r.MustRelay("drain", gateway)
	r.Do("kill", gateway)
}

// reservePorts keeps other clients, such as those of AwaitService, off these ports.
// A listener would not do: a closed socket keeps its port while any child of this process has yet to exec.
func reservePorts(r *rig.Rig, conns []net.Conn) {
	var ports []string
	for _, c := range conns {
		ports = append(ports, strconv.Itoa(c.LocalAddr().(*net.TCPAddr).Port))
	}
	r.MustRelay("lab", "exec", "client1", "--", "sysctl", "-w", "net.ipv4.ip_local_reserved_ports="+strings.Join(ports, ","))
}

// redial connects again from the same port.
func redial(t *testing.T, r *rig.Rig, old net.Conn) (c net.Conn) {
	t.Helper()
	dialer := net.Dialer{LocalAddr: old.LocalAddr(), Timeout: time.Minute}
	r.Check(r.Enter("client1", func() (err error) {
		c, err = dialer.Dial("tcp", old.RemoteAddr().String())
		return err
	}))
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// fewBuckets makes sure that holders share them.
func fewBuckets(gateways int) lab.Options {
	return lab.Options{Gateways: gateways, Fronts: 2, Workers: 1, Stores: 1, Buckets: 8, Grace: rig.ShortGrace}
}

// strand stops a gateway's worker, and has the buckets leave without its connections.
func strand(t *testing.T, r *rig.Rig, holder string) {
	t.Helper()
	r.Signal(holder, "echo", syscall.SIGSTOP)
	drain := r.RelayCommand("drain", holder)
	r.Check(drain.Start())
	t.Cleanup(func() { _ = drain.Wait() })
	r.Eventually("only stragglers were left", func() bool {
		h, err := r.Store.Holdings(t.Context(), r.Record(holder).Peer, uint32(r.Options().Buckets))
		return err == nil && len(h.Claims) == 0 && len(h.WithStragglers) > 0
	})
	awaitFronts(t, r)
}

// awaitServiceBy is for an owner that has rebooted. If that took 3 s, the holders have inherited its buckets, and their
// drains may have failed for want of a target. A client that came then would wait for a worker that the test has stopped.
func awaitServiceBy(t *testing.T, r *rig.Rig, owner string, holders ...string) {
	t.Helper()
	r.Eventually(owner+" had every bucket", func() bool {
		for _, holder := range holders {
			if r.Gateway(holder).Buckets > 0 {
				r.Relay("drain", holder, "--detach")
			}
		}
		return r.Gateway(owner).Buckets == r.Options().Buckets
	})
	awaitFronts(t, r)
	r.AwaitService()
}

func awaitFronts(t *testing.T, r *rig.Rig) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, stale := r.Store.AwaitFronts(ctx)
	r.Check(stale)
}

const nudged = "still there?"

// nudge has each client send something that a wrong owner would answer with a reset.
func nudge(r *rig.Rig, conns []net.Conn) {
	for _, c := range conns {
		r.Check(c.SetDeadline(time.Now().Add(time.Minute)))
		_, err := io.WriteString(c, nudged)
		r.Check(err)
	}
}

// release lets the holders' workers answer the nudge, and sees their stragglers home.
func release(t *testing.T, r *rig.Rig, stragglers []net.Conn, holders ...string) {
	t.Helper()
	for _, holder := range holders {
		r.Signal(holder, "echo", syscall.SIGCONT)
	}
	for _, c := range stragglers {
		got := make([]byte, len(nudged))
		if _, err := io.ReadFull(c, got); err != nil || string(got) != nudged {
			t.Fatalf("straggler %v got %q and %v", c.LocalAddr(), got, err)
		}
	}
	for _, holder := range holders {
		r.MustRelay("drain", holder)
	}
	r.Do("kill", holders...)
	r.ExpectEchoes(stragglers)
}
