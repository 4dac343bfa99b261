package edge

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/edge/pool"
)

func TestReloadsDoNotHurryARetirement(t *testing.T) {
	const clients, perSecond = 6, 10
	w := newWorld(t, kind{}).start()
	for range clients {
		carries(t, w.dial(), w.accept())
	}
	w.route.Backends = []pool.Entry{{Address: w.backend.Addr().String(), Retire: perSecond}, {Address: reserve(t)}}
	began := time.Now()
	await(t, "all to be sent away", func() bool {
		check(t, w.here.edge.Apply([]Route{w.route}))
		return len(w.here.edge.pairs.all()) == 0
	})
	if took := time.Since(began); took < (clients-1)*time.Second/perSecond {
		t.Errorf("all were gone in %v", took)
	}
}

func TestAnIdlePairEndsThoughItsListenerIsRemovedAndReloadsGoOn(t *testing.T) {
	w := newWorld(t, kind{})
	w.route.IdleTimeout = time.Second
	client := w.start().dial()
	w.accept()
	await(t, "it to end", func() bool {
		check(t, w.here.edge.Apply(nil))
		return len(w.here.edge.pairs.all()) == 0
	})
	expectEnd(t, client, syscall.ECONNRESET)
}

func TestARemovedListenersPairsKeepTheirRules(t *testing.T) {
	w := newWorld(t, kind{})
	other := listen(t)
	w.route.HTTP, w.route.Rules = true, []Rule{{Match: Match{Path: "/ws"}, Settings: poolOf(other.Addr().String())}}
	s := site{w.start(), other}
	client := s.dial()
	s.say(client, get("/"))
	backend := s.accept()
	s.hear(backend, get("/"))
	s.answer(backend, client)
	check(t, errors.Join(w.here.edge.Apply(nil), w.here.edge.Apply(nil)))
	s.say(client, get("/ws"))
	s.hear(s.acceptOther(), get("/ws"))
	// A reset may come so soon that the dial reports it.
	if tcp, err := net.DialTCP("tcp", nil, w.here.Addr().(*net.TCPAddr)); !errors.Is(err, syscall.ECONNRESET) {
		check(t, err)
		expectEnd(t, w.greet(tcp, false, nil, nil), syscall.ECONNRESET)
	}
}

type failingDNS struct{}

func (failingDNS) FullNames(host string) []string { return []string{host} }

func (failingDNS) LookUp(context.Context, string, string) ([]netip.Addr, error) {
	return nil, errors.New("no answer")
}

func TestAReloadToANameWithNoAddressIsRefused(t *testing.T) {
	w := newWorld(t, kind{}).start()
	w.here.edge.backends.Names.Resolver = failingDNS{}
	w.route.Settings = poolOf("app.test:80")
	if w.here.edge.Apply([]Route{w.route}) == nil {
		t.Fatal("it was applied")
	}
	carries(t, w.dial(), w.accept())

	e := aloneEdge(t)
	e.backends.Names.Resolver, w.route.Listen = failingDNS{}, "127.0.0.1:0"
	check(t, e.Apply([]Route{w.route})) // a start has nothing better
	check(t, e.Apply([]Route{w.route})) // and this changes nothing
	w.route.Listen, w.route.Settings = "127.0.35.2:0", poolOf("app.test:80", w.backend.Addr().String())
	check(t, e.Apply([]Route{w.route})) // and the name is not new
}
