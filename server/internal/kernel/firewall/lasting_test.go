package firewall

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

// withLastingSocket returns a host, and the socket that its systemd would keep.
func withLastingSocket(t *testing.T) (ns *netnstest.Namespace, lasting *os.File) {
	ns = netnstest.New(t)
	ns.Do(func() error {
		fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER)
		lasting = os.NewFile(uintptr(fd), "firewall")
		return err
	})
	t.Cleanup(func() { _ = lasting.Close() })
	return ns, lasting
}

// holdAndStop is the life of an agent that has no legacy raw table.
func holdAndStop(ns *netnstest.Namespace, lasting *os.File, vips []netip.Prefix) {
	h := &Holder{Lasting: lasting}
	ns.Do(func() error { _, err := h.holdTable(vips); return err })
	ns.Do(h.Close)
}

func TestTheHeldTableOutlivesItsAgentAndAFlush(t *testing.T) {
	t.Parallel()
	ns, lasting := withLastingSocket(t)
	other := []netip.Prefix{next(vips[0]), next(vips[1])}
	for life, vips := range [][]netip.Prefix{vips, vips, other} {
		holdAndStop(ns, lasting, vips)
		ns.Run("nft", "flush ruleset")
		rules := ns.Run("nft", "list ruleset")
		if strings.Count(rules, "notrack") != 6 || strings.Count(rules, vips[0].Addr().String()) != 3 || strings.Count(rules, vips[1].Addr().String()) != 3 {
			t.Errorf("after agent %d the ruleset is:\n%s", life, rules)
		}
	}
}

func TestAnswersThatAKilledAgentLeftUnreadMisleadNobody(t *testing.T) {
	t.Parallel()
	ns, lasting := withLastingSocket(t)
	ns.Do(func() error {
		c, _, err := (&Holder{Lasting: lasting}).dial()
		if err != nil {
			return err
		}
		for range 2000 { // more refusals than the socket has room for, so most are never read
			c.DelTable(&nftables.Table{Name: "none", Family: nftables.TableFamilyINet})
		}
		_ = c.Flush()
		return c.CloseLasting()
	})
	holdAndStop(ns, lasting, vips)
	if rules := ns.Run("nft", "list ruleset"); strings.Count(rules, "notrack") != 6 {
		t.Errorf("the ruleset is:\n%s", rules)
	}
}

func TestAnEarlierAgentsHeldTableGoesOnceTheLegacyOneServes(t *testing.T) {
	ns, lasting := withLastingSocket(t)
	holdAndStop(ns, lasting, vips)
	for range 2 { // the second finds none
		ns.Do(func() error { _, err := (&Holder{Lasting: lasting}).Hold(vips); return err })
		if tables := ns.Run("nft", "list tables"); strings.Contains(tables, "relay-held") {
			t.Errorf("the tables are:\n%s", tables)
		}
	}
}

// An agent that cannot have the lock is as one with no legacy table.
func TestAHostIsRefusedUnlessItsCopyCanOutliveTheAgent(t *testing.T) {
	ns, lasting := withLastingSocket(t)
	secure := func(h *Holder) error { return ns.Enter(func() error { return h.Secure(vips) }) }

	t.Setenv("XTABLES_LOCKFILE", "/dev/null/none")
	if err := secure(new(Holder)); err == nil || !strings.Contains(err.Error(), "relay-agent.socket") {
		t.Errorf("with no legacy table and no socket: %v", err)
	}
	if err := secure(&Holder{Lasting: lasting}); err != nil {
		t.Errorf("with a socket: %v", err)
	}

	t.Setenv("XTABLES_LOCKFILE", filepath.Join(t.TempDir(), "lock"))
	lock, err := lockTables()
	if err != nil {
		t.Fatal(err)
	}
	if err := secure(new(Holder)); err != nil {
		t.Errorf("while iptables has the lock: %v", err)
	}
	lock.Close()
	if err := secure(new(Holder)); err != nil {
		t.Errorf("with a legacy table: %v", err)
	}
	if ns.Run("nft", "flush ruleset"); !strings.Contains(ns.Run("iptables-legacy", "-t", "raw", "-S"), vips[0].Addr().String()) {
		t.Error("the VIPs are tracked")
	}
}
