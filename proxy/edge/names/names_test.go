package names

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A zone has the answers for each full name, for IPv4 and IPv6, with a space between. Each is an address, "none", "fails" or "silent".
type zone [2]string // of db.prod. and db.test.

type resolver struct{ zone atomic.Value }

func (*resolver) FullNames(string) []string { return []string{"db.prod.", "db.test."} }

func (r *resolver) LookUp(ctx context.Context, network, full string) ([]netip.Addr, error) {
	z := r.zone.Load().(zone)
	answer, ip6, _ := strings.Cut(map[string]string{"db.prod.": z[0], "db.test.": z[1]}[full], " ")
	if network == "ip6" {
		answer = ip6
	}
	switch answer {
	case "none":
		return nil, nil
	case "silent":
		select {
		case <-ctx.Done():
		case <-time.After(10 * time.Second):
		}
		fallthrough
	case "fails":
		return nil, errors.New("no answer")
	}
	return []netip.Addr{netip.MustParseAddr(answer)}, nil
}

func TestOnlyAnAnswerChangesANamesAddresses(t *testing.T) {
	type step struct {
		zone
		want string
	}
	const other = "10.9.9.9 fd00::9"
	for name, steps := range map[string][]step{
		"it stays with its domain": {
			{zone{"10.0.0.1 none", other}, "[10.0.0.1]"},
			{zone{"fails fails", other}, "[10.0.0.1]"},
			{zone{"none none", other}, "[10.0.0.1]"},
			{zone{"10.0.0.2 silent", other}, "[10.0.0.2]"},
		},
		"an earlier domain fails": {
			{zone{"fails fails", "10.0.0.1 fd00::1"}, "[10.0.0.1 fd00::1]"},
			{zone{"silent silent", "10.0.0.2 fd00::2"}, "[10.0.0.2 fd00::2]"},
			{zone{"10.0.0.3 fails", other}, "[10.0.0.3]"},
			{zone{"fails fails", other}, "[10.0.0.3]"},
		},
		"it comes to exist in an earlier domain": {
			{zone{"none none", "10.0.0.1 none"}, "[10.0.0.1]"},
			{zone{"10.0.0.2 none", other}, "[10.0.0.2]"},
			{zone{"none none", other}, "[10.0.0.2]"},
		},
		"each family has its own answer": {
			{zone{"10.0.0.1 fd00::1", other}, "[10.0.0.1 fd00::1]"},
			{zone{"fails fd00::2", other}, "[10.0.0.1 fd00::2]"},
			{zone{"none fails", other}, "[10.0.0.1 fd00::2]"},
			{zone{"10.0.0.3 silent", other}, "[10.0.0.3 fd00::2]"},
			{zone{"10.0.0.3 none", other}, "[10.0.0.3]"},
			{zone{"0.0.0.0 ::", other}, "[10.0.0.3]"},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var r resolver
			r.zone.Store(steps[0].zone)
			f := (&Book{Resolver: &r}).Follow("db", func() {})
			defer f.Stop()
			for _, s := range steps {
				r.zone.Store(s.zone)
				time.Sleep(time.Minute)
				if synctest.Wait(); fmt.Sprint(f.Addrs()) != s.want {
					t.Errorf("%s: after %q it has %v, want %s", name, s.zone, f.Addrs(), s.want)
				}
			}
		})
	}
}

func TestASilentFamilyDoesNotHoldUpTheOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r resolver
		r.zone.Store(zone{"10.0.0.1 silent"})
		began, f := time.Now(), (&Book{Resolver: &r}).Follow("db", func() {})
		defer f.Stop()
		if f.Await(t.Context()); len(f.Addrs()) != 1 || time.Since(began) > otherFamily {
			t.Errorf("after %v it has %v", time.Since(began), f.Addrs())
		}
	})
}

func TestTheSearchFollowsResolvConf(t *testing.T) {
	s := System{t.TempDir() + "/resolv.conf"}
	for _, c := range []struct{ text, host, want string }{
		{"search a.test b.test.\n", "db", "[db.a.test. db.b.test. db.]"},
		{"search a.test\r\n# search b.test\n", "db.x", "[db.x. db.x.a.test.]"},
		{"search a.test\ndomain b.test\noptions rotate ndots:5", "db.x", "[db.x.b.test. db.x.]"},
		{"search .\n", "db", "[db.]"},
		{"search a.test\n", "db.", "[db.]"},
	} {
		if err := os.WriteFile(s.ResolvConf, []byte(c.text), 0o600); err != nil {
			t.Fatal(err)
		} else if got := fmt.Sprint(s.FullNames(c.host)); got != c.want {
			t.Errorf("with %q, %s may be %s, want %s", c.text, c.host, got, c.want)
		}
	}
}
