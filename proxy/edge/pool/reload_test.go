package pool

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/proxy/edge/balance"
	"github.com/tidewater/relay/proxy/edge/health"
	"github.com/tidewater/relay/proxy/internal/testcert"
)

// Two pools live through the same events, and only one is reloaded, after each of them.
func TestReloadingTheSameSettingsChangesNothing(t *testing.T) {
	for seed := range uint64(30) {
		s := Settings{Balance: balance.Policy(seed % 3), Backends: []Entry{
			{Address: "app:80", Weight: 3}, {Address: "10.0.1.1:80"}, {Address: "10.0.1.2:80", Backup: true}, {Address: "old:81", Retire: 1},
		}}
		live := func(reloads bool) (seen []string) {
			synctest.Test(t, func(t *testing.T) {
				var z zone
				random, p := rand.New(rand.NewPCG(seed, 0)), start(t, z.registry("10.0.0.1 10.0.0.2"), s)
				for range 300 {
					search := p.Search(netip.AddrFrom4([4]byte{192, 0, 2, byte(random.Uint())}))
					a, _ := search.Next()
					switch random.IntN(8) {
					case 0:
						search.Failed(a, time.Second, errors.New("refused"))
					case 1:
						a.Suspect()
					case 2:
						z.addrs.Store([]string{"", "10.0.0.1", "10.0.0.2 10.0.0.3"}[random.IntN(3)])
					case 3:
						time.Sleep(time.Second)
						synctest.Wait()
					}
					if seen = append(seen, fmt.Sprint(a.Address(), p.Report(""))); reloads {
						p.Update(s)
					}
				}
			})
			return seen
		}
		if !slices.Equal(live(false), live(true)) {
			t.Fatalf("with the seed %d and %v, reloads changed what was seen", seed, s.Balance)
		}
	}
}

// startAsked returns a backend that answers each check with the status that it is then given.
func startAsked(t *testing.T) (string, chan<- int) {
	statuses := make(chan int)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case status := <-statuses:
			w.WriteHeader(status)
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), statuses
}

func TestANewBackendWaitsForItsFirstCheck(t *testing.T) {
	sound, _ := startWeb(t)
	added, statuses := startAsked(t)
	s := Settings{Backends: []Entry{{Address: sound}}, CheckInterval: 10 * time.Millisecond, CheckHTTP: "/"}
	p := start(t, new(Registry), s)
	await(t, "the first to be up", func() bool { return p.members[0].now() == standing{checked: true} })
	p.members[0].count(1000)
	s.Backends = []Entry{{Address: sound}, {Address: added}}
	p.Update(s)
	expectChosen(t, p, sound)
	await(t, "it to be chosen", func() bool {
		select {
		case statuses <- http.StatusOK:
		default:
		}
		return chosen(p, 1) == added
	})
}

func TestAReloadBetweenTwoFailedChecksSavesNoBackend(t *testing.T) {
	flaky, status := startWeb(t)
	s := Settings{Backends: []Entry{{Address: flaky}}, CheckInterval: time.Hour, CheckHTTP: "/"}
	p := start(t, new(Registry), s)
	m := p.members[0]
	await(t, "the first check", func() bool { return m.now().checked })
	status.Store(http.StatusServiceUnavailable)
	for range 2 {
		m.examine(t.Context(), false)
		p.Update(s)
	}
	if p.members[0].now().verdict == health.Up {
		t.Error("it is still up")
	}
}

func TestTwoChecksInARowMustAgree(t *testing.T) {
	// Each digit is a verdict, and 0 is Up.
	for checks, want := range map[string]string{"0202": "0000", "0120": "0011", "0220": "0022", "2101": "2211", "2100": "2210", "1202": "1111"} {
		var s standing
		got := ""
		for _, check := range checks {
			s = s.after(health.Verdict(check - '0'))
			got += fmt.Sprint(s.verdict)
		}
		if got != want {
			t.Errorf("the checks %s give %s, want %s", checks, got, want)
		}
	}
}

func TestANameKeepsItsAddressesForAnotherPortOrPoolWhileDNSFails(t *testing.T) {
	var z zone
	r := z.registry("10.0.0.1")
	p := start(t, r, Settings{Backends: []Entry{{Address: "app:80"}}})
	z.addrs.Store("")
	p.Update(Settings{Backends: []Entry{{Address: "app:81"}}})
	expectChosen(t, p, "10.0.0.1:81")
	expectChosen(t, start(t, r, Settings{Backends: []Entry{{Address: "APP:82"}}}), "10.0.0.1:82")
}

func TestRetiringANameFindsThePairsAtItsFormerAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var z zone
		r := z.registry("10.0.0.1")
		p := start(t, r, Settings{Backends: []Entry{{Address: "app:80"}}})
		search := p.Search(client)
		own, _ := search.Next()
		z.addrs.Store("10.0.0.2")
		time.Sleep(time.Minute)
		retired := Entry{Address: "app:80", Retire: 1}
		p.Update(Settings{Backends: []Entry{retired, {Address: "10.0.1.1:80"}}})
		moved := r.Arrive(netip.MustParseAddrPort("10.0.0.7:80"), own.ListedAs())
		r.Arrive(netip.MustParseAddrPort("10.0.0.8:80"), "another:80")
		if got := p.Retired(retired); !slices.Equal(got, []*Backend{own.Backend, moved.Backend}) {
			t.Errorf("it finds %d backends", len(got))
		}
	})
}

func TestAForbiddenBackendIsDownAndNotReached(t *testing.T) {
	forbidden, _ := startWeb(t)
	sound, _ := startWeb(t)
	p := start(t, new(Registry), Settings{Backends: []Entry{{Address: forbidden}, {Address: sound}}, CheckInterval: 10 * time.Millisecond})
	p.members[0].SetForbidden(true)
	expectChosen(t, p, sound)
	await(t, "it to be down", func() bool { return p.members[0].now().verdict == health.Unreachable })
	if checks, _ := p.Reach(); checks[0](t.Context()) == nil {
		t.Error("the gateway is said to reach it")
	}
}

func TestALoneBackendsTLSIsCheckedWithTheClientsProtocols(t *testing.T) {
	cert, other := testcert.New(t, "backend.test"), testcert.New(t, "backend.test")
	var offered atomic.Value
	server := httptest.NewUnstartedServer(nil)
	server.TLS, server.EnableHTTP2 = cert.Server, true
	server.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered.Store(fmt.Sprint(hello.SupportedProtos))
		return nil, nil
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	for trusted, want := range map[*tls.Config]health.Verdict{cert.Client: health.Up, other.Client: health.Unreachable} {
		p := start(t, new(Registry), Settings{Backends: []Entry{{Address: server.Listener.Addr().String()}}, BackendTLS: trusted.Clone, Protocols: []string{"h2"}, CheckInterval: 10 * time.Millisecond})
		await(t, "its verdict", func() bool { return p.members[0].now() == standing{}.after(want) })
		if checks, _ := p.Reach(); (checks[0](t.Context()) == nil) != (want == health.Up) || offered.Load() != "[h2]" {
			t.Errorf("with the verdict %d, and %v offered, the gateway is told otherwise", want, offered.Load())
		}
		p.Stop()
	}
}

func TestTheWaitForFirstChecksCanBeGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t, new(Registry), Settings{Backends: []Entry{{Address: "10.0.0.1:80"}, {Address: "10.0.0.2:80"}}})
		p.members[0].leave = func() {} // a check that never ends
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if p.AwaitChecks(ctx); ctx.Err() == nil {
			t.Error("it did not wait")
		}
	})
}

func TestReplacingEveryOtherBackendSendsNoClientToTheBackup(t *testing.T) {
	old, _ := startWeb(t)
	backup, _ := startWeb(t)
	added, _ := startAsked(t)
	s := Settings{Backends: []Entry{{Address: old}, {Address: backup, Backup: true}}, CheckInterval: time.Hour, CheckHTTP: "/"}
	p := start(t, new(Registry), s)
	p.AwaitChecks(t.Context())
	s.Backends = []Entry{{Address: added}, s.Backends[1]}
	p.Update(s)
	if got := chosen(p, 20); got != added && !p.members[0].now().checked {
		t.Error("clients go to", got)
	}
}
