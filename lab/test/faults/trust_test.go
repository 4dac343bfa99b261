package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// A holder has a copy of some certificate, and its own connections, which it keeps open.
type holder struct {
	certs          string
	id             *pki.Identity
	etcd           *clientv3.Client
	agents, fronts *wire.Pool
}

func certsOf(r *rig.Rig, node string) string { return filepath.Join(r.Dir(), "nodes", node, "certs") }

func hold(t *testing.T, r *rig.Rig, certs string) (h holder) {
	h.certs = t.TempDir()
	r.Check(os.CopyFS(h.certs, os.DirFS(certs)))
	var err error
	h.id, err = pki.Load(h.certs)
	r.Check(err)
	stores, _ := r.Access()
	h.etcd, err = store.Dial(stores[0].String(), h.id, r.Dial)
	r.Check(err)
	h.agents, h.fronts = wire.NewPool(h.id, r.Dial), wire.NewFrontPool(h.id, r.Dial)
	t.Cleanup(func() { h.etcd.Close(); h.agents.Close(); h.fronts.Close() })
	return h
}

// relay runs a command on a node, with the holder's certificate.
func (h holder) relay(t *testing.T, r *rig.Rig, node, args string) labtest.Result {
	stores, _ := r.Access()
	argv := append([]string{r.RelayCommand().Path}, strings.Fields(args)...)
	return labtest.Run(t, r.Command(node, append(argv, "--store", stores[0].String(), "--certs", h.certs)...))
}

// admittedBy counts how many answer, of the store, gw1 and front1.
func (h holder) admittedBy(t *testing.T, r *rig.Rig) (n int) {
	nodes := r.MustStatus()
	for _, call := range []func(context.Context) error{
		func(ctx context.Context) error { _, err := h.etcd.Get(ctx, "/relay/layout"); return err },
		func(ctx context.Context) error {
			_, err := h.agents.Status(ctx, nodes.Node("gw1").Addrs[0])
			return err
		},
		func(ctx context.Context) error {
			_, err := h.fronts.FrontStatus(ctx, nodes.Node("front1").Addrs[0])
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if call(ctx) == nil {
			n++
		}
		cancel()
	}
	return n
}

func TestANodeHasOnlyItsOwnPowers(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 2, Workers: 1, EchoOnly: true})
	conns, ctx := r.Connect(60), t.Context()
	gw3, front2, operator := hold(t, r, certsOf(r, "gw3")), hold(t, r, certsOf(r, "front2")), r.Member("store1")
	generation := func() string {
		got, err := operator.Get(ctx, "/relay/generation")
		if r.Check(err); got.Count == 0 {
			return ""
		}
		return string(got.Kvs[0].Value)
	}
	first := generation()

	for name, h := range map[string]holder{"gw3": gw3, "front2": front2} {
		for _, command := range []string{"drain gw1", "drain front1", "undrain gw1", "move --from gw1 --count 1", "balance on", "rekey", "certs revoke alice"} {
			if got := h.relay(t, r, name, command); got.Code != 1 || !strings.Contains(got.Stderr, "refuses") {
				t.Errorf("%s ran 'relay %s': %+v", name, command, got)
			}
		}
		if got := h.relay(t, r, name, "status"); got.Code != 0 {
			t.Errorf("%s could not run 'relay status': %+v", name, got)
		}

		const members = "/relay/steering/members/"
		edited := func(edit func(*fleet.Gateway)) clientv3.Op {
			g := r.Record("gw1")
			edit(&g)
			text, _ := json.Marshal(g)
			return clientv3.OpPut(members+"gateways/gw1", string(text))
		}
		lease, err := h.etcd.Grant(ctx, 60)
		r.Check(err)
		writes := map[string]clientv3.Op{
			"another's mode":           edited(func(g *fleet.Gateway) { g.Mode = fleet.Drained }),
			"another's address":        edited(func(g *fleet.Gateway) { g.Addr = r.MustStatus().Node(name).Addrs[0] }),
			"another's removal":        clientv3.OpDelete(members + "gateways/gw1"),
			"a front's removal":        clientv3.OpDelete(members + "fronts/front1"),
			"a front's report":         clientv3.OpPut("/relay/fronts/reports/front1", "{}"),
			"another's claims":         clientv3.OpPut("/relay/steering/claims/"+r.Record("gw1").Addr.String(), ""),
			"another's holdings":       clientv3.OpDelete(fmt.Sprintf("/relay/steering/holdings/%v/%x", r.Record("gw1").Addr, r.Record("gw1").Incarnation)),
			"the layout":               clientv3.OpTxn(nil, nil, []clientv3.Op{clientv3.OpPut("/relay/layout", "{}")}),
			"a restoration":            clientv3.OpPut(members+"stage", string(fleet.Restoring)),
			"the generation's end":     clientv3.OpPut(members+"ended/"+first, `"`+first+`"`),
			"the generation":           clientv3.OpDelete("/relay/generation"),
			"a stamp that will vanish": clientv3.OpPut("/relay/steering/stamp", "", clientv3.WithLease(lease.ID)),
			"all that follows a key":   clientv3.OpDelete("/relay/changes/", clientv3.WithFromKey()),
			"a doubt":                  clientv3.OpPut("/relay/doubts/192.0.2.9", first),
		}
		if name == "gw3" {
			writes["a verdict"] = edited(func(g *fleet.Gateway) { g.Life = fleet.Dead })
		}
		for what, op := range writes {
			if _, err := h.etcd.Txn(ctx).Then(op).Commit(); status.Code(err) != codes.PermissionDenied {
				t.Errorf("%s wrote %s: %v", name, what, err)
			}
		}
		_, compacted := h.etcd.Compact(ctx, 1)
		_, removed := h.etcd.MemberRemove(ctx, 1)
		_, revoked := h.etcd.Revoke(ctx, lease.ID)
		_, deleted := h.etcd.Delete(ctx, "/relay/", clientv3.WithPrefix())
		for i, err := range []error{compacted, removed, revoked, deleted} {
			if status.Code(err) != codes.PermissionDenied {
				t.Errorf("%s made etcd's call %d: %v", name, i, err)
			}
		}
	}
	shed := &wire.ShedRequest{Refill: true, Shares: []*wire.Share{{To: wire.EncodePeer(r.Record("gw2").Peer), Buckets: []uint32{1}}}}
	if err := gw3.agents.Call(r.Record("gw1").Addr, func(c grpc.ClientConnInterface) error {
		stream, err := wire.NewBalancerClient(c).Shed(ctx, shed)
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("gw3 had gw1 refill gw2: %v", err)
	}

	// What the units run needs no operator.
	for name, h := range map[string]holder{"gw3": gw3, "front2": front2} {
		for _, verb := range []string{"drain", "undrain"} {
			if got := h.relay(t, r, name, "host "+verb+" --note "+h.certs+"/note"); got.Code != 0 {
				t.Errorf("%s could not %s itself: %+v", name, verb, got)
			}
		}
	}
	if len(r.Clients("gw3")) == 0 {
		t.Error("gw3 did not get its share back")
	}

	discard := func(h holder) error {
		_, err := h.etcd.Txn(ctx).Then(clientv3.OpDelete("/relay/", clientv3.WithPrefix())).Commit()
		return err
	}
	if err := errors.Join(discard(gw3), discard(gw3)); err == nil || generation() != first {
		t.Fatalf("one host emptied the store: %v", err)
	}
	r.Check(discard(front2))
	r.Eventually("the store began again", func() bool { return generation() != first && generation() != "" })
	awaitRestored(t, r)
	r.ExpectEchoes(conns)
}

func TestARevokedCertificateIsShutOutForGood(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 1, Workers: 1, EchoOnly: true})
	conns, issued := r.Connect(60), t.TempDir()
	issue := func() holder {
		r.MustRelay("certs", "issue", "--authority", r.Dir()+"/authority", "--out", issued, "--role", "operator", "alice")
		return hold(t, r, issued+"/alice")
	}
	former := map[string]holder{"gw3": hold(t, r, certsOf(r, "gw3")), "alice": issue()}
	for name, h := range former {
		if n := h.admittedBy(t, r); n != 3 {
			t.Fatalf("%s is admitted by only %d", name, n)
		}
	}

	r.MustRelay("drain", "gw3")
	r.Do("kill-agent", "gw3")
	r.MustRelay("remove", "gw3")
	r.MustRelay("certs", "revoke", "alice")
	for name, h := range former {
		r.Eventually(name+"'s open connections ended", func() bool { return h.admittedBy(t, r) == 0 })
	}
	expectShutOut := func(when string) {
		t.Helper()
		for name, h := range former {
			if n := hold(t, r, h.certs).admittedBy(t, r); n > 0 {
				t.Errorf("%s, %d admit %s", when, n, name)
			}
		}
	}

	r.Do("kill", "store1")
	r.Do("restart-agent", "gw1", "front1")
	expectShutOut("after restarts with no store")
	r.Do("kill-agent", "gw1", "gw2", "front1")
	r.Check(os.RemoveAll(r.Dir() + "/nodes/store1/disk/member"))
	r.Do("restart", "store1")
	expectShutOut("while the store is empty")
	r.Do("kill", "store1")
	r.Do("restart-agent", "gw1", "gw2", "front1")
	r.Do("restart-wiped", "store1")
	awaitRestored(t, r)
	r.Eventually("the new disk had the revocations", func() bool { return former["alice"].admittedBy(t, r) == 0 })
	expectShutOut("after the store lost its disk")

	if n := issue().admittedBy(t, r); n != 3 {
		t.Errorf("alice's new certificate is admitted by only %d", n)
	}
	r.Do("renew-cert", "gw3")
	r.Do("restart-agent", "gw3")
	r.MustRelay("drain", "gw1", "--to", "gw3")
	r.ExpectEchoes(conns)
	expectShutOut("once gw3 has a new certificate")

	// A key is stolen from a gateway that has clients.
	former["gw2"] = hold(t, r, certsOf(r, "gw2"))
	if got := r.Relay("certs", "revoke", "gw2"); got.Code != 1 || !strings.Contains(got.Stderr, "the revocation is stored") {
		t.Fatalf("the new key should wait for gw2: %+v", got)
	}
	r.ExpectEchoes(conns)
	r.Do("renew-cert", "gw2")
	r.MustRelay("rekey")
	r.MustRelay("drain", "gw2")
	r.ExpectEchoes(conns)
	expectShutOut("once gw2 has a new certificate")
}

func TestAKeyIsDroppedOnlyOnceEveryNodeHasTheNext(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 2, Workers: 1, EchoOnly: true, Grace: rig.ShortGrace})
	conns, gw2 := r.Connect(60), r.Record("gw2")
	keys := func() steering.Keys {
		m, err := r.Store.Members(t.Context())
		r.Check(err)
		return m.Keys
	}
	layout, err := r.Store.Layout(t.Context())
	r.Check(err)
	// believers pings every kernel from the store's host, and takes an answer that is signed with the fleet's key of this moment.
	believers := func(key [16]byte) int {
		var p *datapath.Pinger
		nodes, now := r.MustStatus(), keys()
		r.Check(r.Enter("store1", func() (err error) { p, err = datapath.OpenPinger(nodes.Node("store1").Addrs[0], layout); return err }))
		defer p.Close()
		p.UseKeys(func() steering.Keys { return steering.Keys{Send: key, Other: now.Send} })
		heard := map[netip.Addr]bool{}
		for try := 0; try < 20 && len(heard) < 4; try++ {
			for _, name := range []string{"gw1", "gw2", "front1", "front2"} {
				p.Ping(nodes.Node(name).Addrs[0])
			}
			time.Sleep(50 * time.Millisecond)
			for _, a := range p.Answers() {
				heard[a.Addr] = true
			}
		}
		return len(heard)
	}

	// gw2's agent is stopped at each step in turn, while the others take the next.
	for step := range 3 {
		r.Do("kill-agent", "gw2")
		r.Check(r.Store.StepKeys(t.Context(), func(m fleet.Members) (steering.Keys, error) { return m.Keys.Next([16]byte{1, 2, 3}, true, 0), nil }))
		if before := keys(); step == 1 {
			if got := r.Relay("rekey"); got.Code != 1 || !strings.Contains(got.Stderr, "gw2 does not answer") || keys() != before {
				t.Errorf("it went on without gw2: %+v", got)
			}
		} else {
			time.Sleep(3 * time.Second) // it would be unheard by now
		}
		if now := r.Record("gw2"); now != gw2 {
			t.Fatalf("at step %d, gw2 is %+v", step+1, now)
		}
		r.Do("restart-agent", "gw2")
		r.Eventually("gw2 had that step", func() bool {
			s, _ := hold(t, r, certsOf(r, "gw1")).agents.Status(t.Context(), gw2.Addr)
			return s.GetBuild().GetKeySerial() == keys().Serial
		})
	}

	old := keys().Send
	r.MustRelay("rekey")
	r.Do("kill", "store1", "front2")
	r.Do("restart-wiped", "store1")
	r.Do("restart", "front2")
	awaitRestored(t, r)
	if hash, was, is := believers(layout.HashKey), believers(old), believers(keys().Send); hash+was > 0 || is != 4 {
		t.Errorf("of 4 kernels, %d believe the hash key, %d the last key, and %d the new one", hash, was, is)
	}
	r.MustRelay("drain", "gw1")
	r.Do("kill", "gw1")
	r.MustRelay("rekey") // which need not wait for that one
	r.ExpectEchoes(conns)
}

func TestARemovalSparesWhoeverElseUsesItsCertificate(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 4, Fronts: 1, Workers: 1, EchoOnly: true})
	conns, nodes := r.Connect(20), r.MustStatus()
	authority, err := pki.OpenAuthority(r.Dir() + "/authority")
	r.Check(err)
	for _, pair := range [][2]string{{"front1", "gw3"}, {"store1", "gw4"}} {
		stays, goes := pair[0], pair[1]
		r.Check(authority.IssueFor(pki.Lifetime, fleet.AllRoles&^fleet.OperatorRole, certsOf(r, stays), stays, nodes.Node(stays).Addrs[0], nodes.Node(goes).Addrs[0]))
		r.Do("restart-agent", stays)
		r.MustRelay("drain", goes)
		r.Do("kill-agent", goes)
		r.MustRelay("remove", goes)
	}
	if got := r.Relay("certs", "revoke", nodes.Node("gw4").Addrs[0].String()); got.Code != 1 || !strings.Contains(got.Stderr, "a member of the store is running") {
		t.Errorf("it should not revoke the certificate of the store: %+v", got)
	}
	if got := r.Relay("certs", "revoke", "store1"); !strings.Contains(got.Stdout, "only an operator of that name") {
		t.Errorf("it should say that the store's certificate still works: %+v", got)
	}
	r.MustRelay("drain", "gw1")
	r.ExpectEchoes(conns)
}
