package nic

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

func TestOnlyARouteThatKeepsToTheLinkPasses(t *testing.T) {
	t.Parallel()
	families := map[string]*strings.Replacer{
		"ipv4": strings.NewReplacer("FAMILY", "-4", "LOCAL", "10.9.0.1", "REMOTE", "10.8.0.1", "NEAR", "10.0.0.1", "FAR", "10.1.0.1"),
		"ipv6": strings.NewReplacer("FAMILY", "-6", "LOCAL", "fd09::1", "REMOTE", "fd08::1", "NEAR", "fd00::1", "FAR", "fd01::1"),
	}
	for name, c := range map[string]struct {
		command string
		passes  bool
	}{
		"the default route":           {"route show", true},
		"no route":                    {"route add unreachable REMOTE", true},
		"a black hole":                {"route add blackhole REMOTE", true},
		"a worse route by another":    {"route add default via FAR metric 2000", true},
		"a rule for another source":   {"rule add from REMOTE table 7", true},
		"a rule for another user":     {"rule add uidrange 1001-1001 table 7", true},
		"a route by another link":     {"route add REMOTE via FAR", false},
		"one path of two":             {"route add REMOTE nexthop via NEAR weight 250 nexthop via FAR", false},
		"a rule for its source":       {"rule add from LOCAL table 7", false},
		"a rule for the remote port":  {"rule add ipproto tcp dport 80 table 7", false},
		"a rule for the local port":   {"rule add sport 1024-32767 table 7", false},
		"a rule for its socket's uid": {"rule add uidrange 1000-1000 table 7", false},
	} {
		for family, words := range families {
			t.Run(name+"/"+family, func(t *testing.T) {
				t.Parallel()
				host, router := netnstest.New(t), netnstest.New(t)
				netnstest.Veth(host, "eth0", router, "eth0")
				netnstest.Veth(host, "eth1", router, "eth1")
				host.IP("addr add 10.0.0.9/24 dev eth0", "addr add fd00::9/64 dev eth0 nodad", "addr add 10.1.0.9/24 dev eth1", "addr add fd01::9/64 dev eth1 nodad")
				for _, command := range []string{"route add local LOCAL dev lo table local", "route add default via NEAR", "route add default via FAR table 7", c.command} {
					host.Run("ip", strings.Fields(words.Replace("FAMILY "+command))...)
				}
				local, remote := netip.MustParseAddr(words.Replace("LOCAL")), netip.MustParseAddr(words.Replace("REMOTE"))
				var err error
				host.Do(func() error {
					routes, failed := OpenRoutes("eth0")
					if failed != nil {
						return failed
					}
					err = routes.Check(netip.AddrPortFrom(local, 2000), netip.AddrPortFrom(remote, 80), 1000)
					return routes.Close()
				})
				if refused := errors.Is(err, ErrOtherRoute) && strings.Contains(err.Error(), "by eth1"); c.passes && err != nil || !c.passes && !refused {
					t.Errorf("error %v", err)
				}
			})
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	host, router := netnstest.New(b), netnstest.New(b)
	netnstest.Veth(host, "eth0", router, "eth0")
	host.IP("addr add 10.0.0.9/24 dev eth0", "route add default via 10.0.0.1")
	local, remote := netip.MustParseAddrPort("10.0.0.9:2000"), netip.MustParseAddrPort("10.8.0.1:80")
	host.Do(func() error {
		routes, err := OpenRoutes("eth0")
		if err != nil {
			return err
		}
		defer routes.Close()
		for b.ReportAllocs(); err == nil && b.Loop(); {
			err = routes.Check(local, remote, 1000)
		}
		return err
	})
}
