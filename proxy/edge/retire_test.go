package edge

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/edge/pool"
)

func TestARetiredBackendsClientsAreSentAwayNoFasterThanItsRate(t *testing.T) {
	const clients, perSecond = 11, 20
	w := newWorld(t, kind{}).start()
	var leaving []peer
	for range clients {
		client, backend := w.dial(), w.accept()
		carries(t, client, backend)
		leaving = append(leaving, client, backend)
	}
	old := w.backend.Addr().String()
	w.backend = listen(t)
	w.route.Backends = []pool.Entry{{Address: old, Retire: perSecond}, {Address: w.backend.Addr().String()}}
	check(t, w.there.edge.Apply([]Route{w.route}))

	began := time.Now()
	w.move() // so they come after the reload
	client, backend := w.dial(), w.accept()
	for _, p := range leaving {
		expectEnd(t, p, syscall.ECONNRESET)
	}
	// They may be found at once, or at the next look.
	if took := time.Since(began); took < (clients-1)*time.Second/perSecond {
		t.Errorf("all were gone in %v", took)
	}
	carries(t, client, backend)
}

func TestARetirementSparesTheOtherRoutesOfItsBackend(t *testing.T) {
	w := newWorld(t, kind{})
	both, spare := w.backend.Addr().String(), listen(t)
	w.route.HTTP, w.route.Rules = true, []Rule{{Match: Match{Path: "/ws"}, Settings: poolOf(both)}, {Match: Match{Path: "/kept"}, Settings: poolOf(both)}}
	s := site{w.start(), spare}
	clients, backends := map[string]peer{}, map[string]peer{}
	for _, path := range []string{"/", "/kept", "/ws"} {
		request := strings.Replace(upgrade, "/ws", path, 1)
		clients[path] = s.dial()
		s.say(clients[path], request)
		backends[path] = s.accept()
		s.hear(backends[path], request)
		s.say(backends[path], switched)
		s.hear(clients[path], switched)
	}
	s.move()
	w.route.Rules = slices.Clone(w.route.Rules)
	w.route.Rules[0].Backends = []pool.Entry{{Address: both, Retire: 1000}, {Address: spare.Addr().String()}}
	check(t, w.here.edge.Apply([]Route{w.route}))

	expectEnd(t, clients["/ws"], syscall.ECONNRESET)
	for _, path := range []string{"/", "/kept"} {
		carries(t, clients[path], backends[path])
	}
	await(t, "only those two to be left", func() bool { return len(w.here.edge.pairs.all()) == 2 })
	for _, p := range w.here.edge.pairs.all() {
		if retiredIn([]*route{p.listener.route.Load()}, w.route.Rules[0].Backends[0]).has(p) {
			t.Errorf("the pair of %v is to be sent away", p.match())
		}
	}
}

// The first is reset at once, and the next turn is an hour away.
func TestARetirementSparesAClientThatHasLeftWhileItWaitedForItsTurn(t *testing.T) {
	w := newWorld(t, kind{})
	w.route.HTTP = true
	s := site{w.start(), listen(t)}
	clients := []peer{s.dial(), s.dial(), s.dial()}
	for _, client := range clients {
		s.say(client, get("/"))
		backend := s.accept()
		s.hear(backend, get("/"))
		s.answer(backend, client)
	}
	entry := pool.Entry{Address: w.backend.Addr().String(), Retire: 1.0 / 3600}
	w.route.Backends = []pool.Entry{entry, {Address: s.other.Addr().String()}}
	check(t, w.here.edge.Apply([]Route{w.route}))
	await(t, "the first to be sent away", func() bool { return len(w.here.edge.pairs.all()) == 2 })
	waiting := w.here.edge.pairs.all()
	retired := retiredIn([]*route{waiting[0].listener.route.Load()}, entry)
	for _, p := range waiting {
		client := clients[slices.IndexFunc(clients, func(c peer) bool { return c.LocalAddr().String() == p.client.conn.RemoteAddr().String() })]
		if !retired.has(p) {
			t.Error("a client of the retired backend is spared")
		}
		s.say(client, get("/"))
		s.hear(s.acceptOther(), get("/"))
		if retired.has(p) {
			t.Error("a client that has left for the other backend is still to be sent away")
		}
	}
}

func TestAPairIsRetiredOnlyByItsOwnRulesEntry(t *testing.T) {
	w := newWorld(t, kind{})
	both, spare := w.backend.Addr().String(), pool.Entry{Address: reserve(t)}
	w.route.HTTP = true
	s := site{w.start(), nil}
	for range 2 {
		client := s.dial()
		s.say(client, get("/"))
		backend := s.accept()
		s.hear(backend, get("/"))
		s.answer(backend, client)
	}
	own, others := pool.Entry{Address: both, Retire: 1.0 / 3600}, pool.Entry{Address: both, Retire: 2.0 / 3600}
	w.route.Rules = []Rule{{Match: Match{Path: "/ws"}, Settings: pool.Settings{Backends: []pool.Entry{others, spare}}}}
	for _, backends := range [][]pool.Entry{{spare}, {own, spare}} {
		w.route.Backends = backends
		check(t, w.here.edge.Apply([]Route{w.route}))
		routes, pairs := *w.here.edge.withPairs.Load(), w.here.edge.pairs.all()
		if len(pairs) == 0 || slices.ContainsFunc(pairs, retiredIn(routes, others).has) {
			t.Errorf("with %v, another route's entry sends clients away", backends)
		}
	}
	await(t, "its own entry to send the first away", func() bool { return len(w.here.edge.pairs.all()) == 1 })
}
