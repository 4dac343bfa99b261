package pool

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/proxy/edge/balance"
	"github.com/tidewater/relay/proxy/edge/health"
	"github.com/tidewater/relay/proxy/edge/names"
)

var client = netip.MustParseAddr("192.0.2.1")

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func start(t *testing.T, r *Registry, s Settings) *Pool {
	p := r.Start(t.Name(), s)
	t.Cleanup(p.Stop)
	for _, f := range p.names {
		f.Await(t.Context())
	}
	return p
}

// chosen returns the backends that so many new clients are given first, sorted.
func chosen(p *Pool, clients int) string {
	var all []string
	for range clients {
		search := p.Search(client)
		if a, ok := search.Next(); ok {
			all = append(all, a.Address())
			a.Release()
		}
	}
	slices.Sort(all)
	return strings.Join(slices.Compact(all), " ")
}

func expectChosen(t *testing.T, p *Pool, want string) {
	if t.Helper(); chosen(p, 20) != want {
		t.Fatalf("clients go to %q, want %q", chosen(p, 20), want)
	}
}

// A zone answers for every name with its addresses, and fails if it has none.
type zone struct{ addrs atomic.Value }

func (z *zone) registry(addrs string) *Registry {
	z.addrs.Store(addrs)
	return &Registry{Names: names.Book{Resolver: z}}
}

func (*zone) FullNames(host string) []string { return []string{host} }

func (z *zone) LookUp(_ context.Context, network, _ string) (all []netip.Addr, _ error) {
	texts := strings.Fields(z.addrs.Load().(string))
	if len(texts) == 0 {
		return nil, errors.New("no answer")
	}
	for _, text := range texts {
		if addr := netip.MustParseAddr(text); addr.Is4() == (network == "ip4") {
			all = append(all, addr)
		}
	}
	return all, nil
}

func (m *Member) now() standing {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	return m.standing
}

func TestANameStandsForItsAddressesAndOutlastsDNS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var z zone
		r, s := z.registry(""), Settings{Backends: []Entry{{Address: "app:80"}}}
		p := start(t, r, s)
		expectChosen(t, p, "")
		for _, step := range [][2]string{
			{"10.0.0.1 10.0.0.2", "10.0.0.1:80 10.0.0.2:80"},
			{"10.0.0.3 10.0.0.2", "10.0.0.2:80 10.0.0.3:80"},
			{"", "10.0.0.2:80 10.0.0.3:80"},
		} {
			z.addrs.Store(step[0])
			time.Sleep(6 * time.Second)
			expectChosen(t, p, step[1])
		}
		p.Update(s)
		expectChosen(t, p, "10.0.0.2:80 10.0.0.3:80")
		if len(r.backends) != 2 {
			t.Errorf("it remembers %d backends", len(r.backends))
		}
	})
}

func TestARetiredAddressGetsNoClientThoughANameHasIt(t *testing.T) {
	retired := Entry{Address: "10.0.0.1:80", Retire: 1}
	r := new(zone).registry("10.0.0.1 10.0.0.2")
	p := start(t, r, Settings{Backends: []Entry{{Address: "app:80"}, retired}})
	search := p.Search(client)
	a, _ := search.Next()
	search.Failed(a, 0, errors.New("refused"))
	if next, ok := search.Next(); ok || a.Address() != "10.0.0.2:80" {
		t.Fatal(a, next)
	}
	if m := r.Arrive(netip.MustParseAddrPort(retired.Address), retired.Address); !slices.Equal(p.Retired(retired), []*Backend{m.Backend}) {
		t.Error("a pair that has moved here would stay")
	}
}

func TestABackupServesOnlyWhileNoOtherIsSound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t, new(Registry), Settings{Backends: []Entry{{Address: "10.0.0.9:80", Backup: true}, {Address: "10.0.0.1:80"}, {Address: "10.0.0.2:80"}}})
		expectChosen(t, p, "10.0.0.1:80 10.0.0.2:80")
		p.members[1].turn(standing{}.after(health.Unwilling))
		expectChosen(t, p, "10.0.0.2:80")
		var order []string
		search := p.Search(client)
		for a, ok := search.Next(); ok; a, ok = search.Next() {
			order = append(order, a.Address())
			search.Failed(a, 0, errors.New("refused"))
			if len(order) == 1 {
				expectChosen(t, p, "10.0.0.9:80")
			}
		}
		if !slices.Equal(order, []string{"10.0.0.2:80", "10.0.0.9:80", "10.0.0.1:80"}) {
			t.Error(order)
		}
		time.Sleep(leastAvoidance)
		expectChosen(t, p, "10.0.0.2:80")
	})
}

func TestANameWithBothFamiliesIsDialledInTheOneThatCanMove(t *testing.T) {
	for _, policy := range []balance.Policy{balance.LeastConnections, balance.RoundRobin, balance.Source} {
		for movable, want := range map[string]int{"10.": 2, "[": 2, "neither": 4} {
			p := start(t, new(zone).registry("10.0.0.1 10.0.0.2 fd00::1 fd00::2"), Settings{Backends: []Entry{{Address: "app:80"}}, Balance: policy})
			used := map[string]int64{}
			for i := range 100 {
				search := p.Search(netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}))
				a, _ := search.Next()
				for ; a.MustMove && !strings.HasPrefix(a.Address(), movable); a, _ = search.Next() {
					search.PutOff(a)
				}
				if used[a.Address()]++; a.MustMove == (movable == "neither") || a.Pairs() != used[a.Address()] {
					t.Fatalf("%v, with egress in %q: %s has %d pairs, and must move: %v", policy, movable, a.Address(), a.Pairs(), a.MustMove)
				}
			}
			if len(used) != want {
				t.Errorf("%v, with egress in %q, used %v", policy, movable, used)
			}
		}
	}
}

// startWeb returns a backend's address, and the status with which it answers.
func startWeb(t *testing.T) (string, *atomic.Int64) {
	status := new(atomic.Int64)
	status.Store(http.StatusOK)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(int(status.Load())) }))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), status
}

func TestHealthChecksTakeABackendOutAndPutItBack(t *testing.T) {
	flaky, status := startWeb(t)
	sound, _ := startWeb(t)
	r, s := new(Registry), Settings{Backends: []Entry{{Address: flaky}, {Address: sound}}, CheckInterval: 10 * time.Millisecond, CheckHTTP: "/"}
	p := start(t, r, s)
	p.AwaitChecks(t.Context())
	p.members[1].count(1000)
	search := p.Search(client)
	dialling, _ := search.Next()
	status.Store(http.StatusServiceUnavailable)
	await(t, "it to be passed over", func() bool { return chosen(p, 1) == sound })
	if dialling.Worthwhile.Err() == nil {
		t.Error("a client that is dialling it goes on")
	}
	if checks, _ := p.Reach(); checks[0](t.Context()) != nil {
		t.Error("the gateway is blamed for the backend's answer")
	}

	p.Update(s)
	search = p.Search(client)
	first, _ := search.Next()
	search.tried = append(search.tried, first.Member)
	if last, _ := search.Next(); first.Address() != sound || last.Address() != flaky || last.Worthwhile.Err() != nil {
		t.Fatal("after a reload, it is not the last resort")
	}
	status.Store(http.StatusOK)
	await(t, "it to be chosen", func() bool { return chosen(p, 1) == flaky })
}

func TestASuspectIsCheckedAtOnce(t *testing.T) {
	flaky, status := startWeb(t)
	p := start(t, new(Registry), Settings{Backends: []Entry{{Address: flaky}}, CheckInterval: time.Hour, CheckHTTP: "/"})
	m := p.members[0]
	await(t, "the first check", func() bool { return m.now().checked })
	status.Store(http.StatusServiceUnavailable)
	m.Suspect()
	await(t, "it to be down", func() bool { return m.now().verdict == health.Unwilling })
}

func TestAFailedDialChangesNoOtherClientsBackendBySource(t *testing.T) {
	p := start(t, new(Registry), Settings{Backends: []Entry{{Address: "10.0.0.1:80"}, {Address: "10.0.0.2:80"}}, Balance: balance.Source})
	search := p.Search(client)
	own, _ := search.Next()
	search.Failed(own, 10*time.Second, errors.New("timed out"))
	if next, ok := search.Next(); !ok || next.Member == own.Member {
		t.Error("that client tries no other")
	}
	expectChosen(t, p, own.Address())
}

func TestAFailedDialLeavesLaterPairsAbleToMove(t *testing.T) {
	p := start(t, new(zone).registry("10.0.0.1 fd00::1"), Settings{Backends: []Entry{{Address: "app:80"}}})
	for range 2 {
		search := p.Search(client)
		a, _ := search.Next()
		for ; a.MustMove && a.addr.Addr().Is6(); a, _ = search.Next() {
			search.PutOff(a)
		}
		if a.Address() != "10.0.0.1:80" {
			t.Fatal("it dials", a.Address(), "from the host")
		}
		search.Failed(a, time.Hour, errors.New("timed out"))
	}
}

func TestABackendThatRefusesIsTakenOutAndPutBack(t *testing.T) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err = errors.Join(err, syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})); err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(fd)
	name, _ := syscall.Getsockname(fd)
	flaky := fmt.Sprint("127.0.0.1:", name.(*syscall.SockaddrInet4).Port)
	sound, _ := startWeb(t)
	p := start(t, new(Registry), Settings{Backends: []Entry{{Address: flaky}, {Address: sound}}, CheckInterval: 20 * time.Millisecond})
	p.AwaitChecks(t.Context())
	p.members[1].count(1000)
	await(t, "it to be passed over", func() bool { return chosen(p, 1) == sound })
	search := p.Search(client)
	search.tried = p.members[1:]
	if last, _ := search.Next(); last.Address() != flaky || last.Worthwhile.Err() != nil {
		t.Fatal("it is not even the last resort")
	}
	if err := syscall.Listen(fd, 4096); err != nil {
		t.Fatal(err)
	}
	await(t, "it to be chosen", func() bool { return chosen(p, 1) == flaky })
}
