package firewall

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

// operatorsRules has every kind of offset: a jump, a goto, a rule with no target, and two policies.
const operatorsRules = `*raw
:PREROUTING DROP [5:6]
:OUTPUT ACCEPT [7:8]
:inner - [0:0]
:outer - [0:0]
[1:2] -A PREROUTING -i eth7 -j outer
[3:4] -A PREROUTING -i eth8
[0:0] -A PREROUTING -m comment --comment relay -j CT --notrack
[0:0] -A OUTPUT -p udp -m udp --dport 53 -j CT --notrack
[9:9] -A inner -p tcp -m tcp --dport 25 -m comment --comment relay -j ACCEPT
[0:0] -A inner -m comment --comment relay -j ACCEPT
[0:0] -A inner -m comment --comment relay -j CT --zone 2
[0:0] -A inner -p tcp -m comment --comment relay -j CT --notrack
[0:0] -A outer -m limit --limit 3/sec -g inner
COMMIT
`

func write(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "rules")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func besideLegacyRules(t *testing.T) *netnstest.Namespace {
	ns, rules := netnstest.New(t), write(t, operatorsRules)
	ns.Run("iptables-legacy-restore", "--wait", "--counters", rules)
	ns.Run("ip6tables-legacy-restore", "--wait", "--counters", rules)
	return ns
}

// legacyRules returns how many lines of the raw table are Relay's untracking, and the others.
func legacyRules(ns *netnstest.Namespace, tool string) (ours int, others string) {
	for line := range strings.Lines(ns.Run(tool+"-legacy-save", "--counters", "--table", "raw")) {
		if strings.Contains(line, `"kept by relay-agent" -j NOTRACK`) {
			ours++
		} else if line[0] != '#' {
			others += line
		}
	}
	return ours, others
}

// The comment alone is no proof: a mail relay's rule may have it too.
func TestAnOperatorsLegacyRulesStayAsTheyWere(t *testing.T) {
	ns := besideLegacyRules(t)
	more := slices.Concat(vips, []netip.Prefix{next(vips[0]), next(vips[1])})
	for _, now := range [][]netip.Prefix{vips, more, vips} {
		ns.Run("sh", "-c", "iptables-legacy-save --counters | iptables-legacy-restore --wait --counters")
		ns.Do(func() error { _, err := new(Holder).Hold(now); return err })
		for _, tool := range []string{"iptables", "ip6tables"} {
			if ours, others := legacyRules(ns, tool); ours != 3*len(now)/2 || others != operatorsRules {
				t.Fatalf("for %v, %s has %d rules of Relay's, and:\n%s", now, tool, ours, others)
			}
		}
	}
}

// The kernel notices only an edit that changes the number of rules.
func TestAnOperatorsEditIsNotUndoneThoughItKeepsTheNumberOfRules(t *testing.T) {
	t.Setenv("XTABLES_LOCKFILE", filepath.Join(t.TempDir(), "lock"))
	ns := besideLegacyRules(t)
	var stop atomic.Bool
	var agent sync.WaitGroup
	defer agent.Wait()
	defer stop.Store(true)
	agent.Go(func() {
		_ = ns.Enter(func() error {
			for vip := vips[0]; !stop.Load(); vip = next(vip) {
				_, _ = untrackInLegacy([]netip.Prefix{vip})
				time.Sleep(200 * time.Microsecond) // so that iptables gets the lock too
			}
			return nil
		})
	})
	for i := range 100 {
		rule := fmt.Sprint("-i edit", i)
		ns.Run("sh", "-c", "iptables-legacy --wait --table raw --replace outer 1 "+rule)
		if _, others := legacyRules(ns, "iptables"); !strings.Contains(others, rule) {
			t.Fatalf("edit %d was undone:\n%s", i, others)
		}
	}
}

func TestWithoutTheLockTheHeldTableStandsIn(t *testing.T) {
	t.Setenv("XTABLES_LOCKFILE", filepath.Join(t.TempDir(), "lock"))
	ns, h := besideLegacyRules(t), new(Holder)
	defer h.Close()
	expect := func(when string, rules int, fails, held bool) {
		t.Helper()
		err := ns.Enter(func() error { _, err := h.Hold(vips); return err })
		tables := ns.Run("nft", "list tables")
		if ours, _ := legacyRules(ns, "iptables"); ours != rules || (err != nil) != fails || strings.Contains(tables, "relay-held") != held {
			t.Errorf("%s: %d legacy rules, the tables %q, and the error %v", when, ours, tables, err)
		}
	}
	lock := func() *os.File {
		file, err := lockTables()
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	operator := lock()
	expect("while somebody has the lock", 0, true, true)
	operator.Close()
	expect("once it is free", 3, false, false)
	defer lock().Close()
	expect("with nothing to write", 3, false, false)
}

func TestARulesetSavedAsJSONLoadsBesideAnOperatorsLegacyRules(t *testing.T) {
	ns, h := besideLegacyRules(t), new(Holder)
	defer h.Close()
	_ = ns.Enter(func() error { _, err := h.Hold(vips); return err }) // what follows says more
	saved := write(t, ns.Run("nft", "-j", "list ruleset"))
	ns.Run("nft", "flush ruleset")
	ns.Run("nft", "-j", "-f", saved)
}

func TestDatagramsStayInWhileEitherFirewallIsFlushed(t *testing.T) {
	ns := besideLegacyRules(t)
	netnstest.Veth(ns, "eth1", netnstest.New(t), "eth0")
	ns.IP("addr add 10.1.0.2/24 dev eth1")
	d := Datagrams{From: netip.MustParseAddr("10.1.0.2"), Port: 7401, Size: 40}
	drop := func() {
		ns.Do(func() error {
			link, err := net.InterfaceByName("eth1")
			if err != nil {
				return err
			}
			return d.Drop([]net.Interface{*link})
		})
	}
	expect := func(when string, port, size int, want error) {
		t.Helper()
		if err := ns.Enter(func() error {
			c, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(10, 1, 0, 1), Port: port})
			if err == nil {
				defer c.Close()
				_, err = c.Write(make([]byte, size))
			}
			return err
		}); !errors.Is(err, want) {
			t.Errorf("%s, %d bytes to port %d: %v", when, size, port, err)
		}
	}
	for _, flush := range [][]string{{"nft", "flush ruleset"}, {"iptables-legacy", "--wait", "--table", "raw", "--flush"}} {
		drop()
		ns.Run(flush[0], flush[1:]...)
		expect("after "+flush[0], 7401, 40, unix.EPERM)
		expect("after "+flush[0], 7401, 39, nil)
		expect("after "+flush[0], 7402, 40, nil)
	}
	drop()
	ns.Do(func() error {
		changed, err := ipv4.keep(isLinkRule, chains{output: {d.legacyRule("eth1")}})
		if changed {
			t.Error("it does not know its own rule, so it would replace the table every second")
		}
		return errors.Join(err, d.Drop(nil))
	})
	expect("once the link needs no rule", 7401, 40, nil)
}
