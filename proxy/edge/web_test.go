package edge

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/proxy/edge/http1"
)

// A site is a world that reads HTTP, and has a second backend for /ws and for other.test.
type site struct {
	*world
	other *net.TCPListener
}

func newSite(t testing.TB, k kind) site {
	s := site{newWorld(t, k), listen(t)}
	settings := poolOf(s.other.Addr().String())
	settings.BackendTLS = s.route.BackendTLS
	s.route.HTTP, s.route.Rules = true, []Rule{{Match: Match{Path: "/ws"}, Settings: settings}, {Match: Match{Host: "other.test"}, Settings: settings}}
	s.start()
	return s
}

func eachSite(t *testing.T, test func(*testing.T, site)) {
	for name, k := range map[string]kind{"plain": {}, "TLS": {tls.VersionTLS13, tls.VersionTLS13}} {
		t.Run(name, func(t *testing.T) { test(t, newSite(t, k)) })
	}
}

func (s site) acceptOther() peer {
	other := *s.world
	other.backend = s.other
	return other.accept()
}

// wire reads | as a line's end, and @ as the fields that the edge adds.
func (s site) wire(text string) []byte {
	added := "X-Forwarded-For: 127.0.0.1\r\nX-Forwarded-Proto: http"
	if s.route.TLS != nil {
		added += "s"
	}
	return []byte(strings.NewReplacer("|", "\r\n", "@", added+"\r\n").Replace(text))
}

func (s site) say(to peer, text string)    { s.Helper(); send(s, to, s.wire(text)) }
func (s site) hear(from peer, text string) { s.Helper(); expect(s, from, s.wire(text)) }

func (s site) answer(backend, client peer) {
	s.Helper()
	s.say(backend, answered)
	s.hear(client, answered)
}

func (s site) expectStatus(client peer, status int) {
	s.Helper()
	if all, err := io.ReadAll(client); err != nil || !bytes.HasPrefix(all, fmt.Appendf(nil, "HTTP/1.1 %d ", status)) {
		s.Fatalf("it got %q and %v, and not %d", all, err, status)
	}
}

func expectNoMore(t testing.TB, from peer) {
	if t.Helper(); len(first(io.ReadAll(from))) > 0 {
		t.Fatal("it was sent more")
	}
}

func first[T any](v T, _ error) T { return v }

const (
	answered = "HTTP/1.1 200 OK|Content-Length: 2||ok"
	upgrade  = "GET /ws HTTP/1.1|Host: a|@Upgrade: websocket|Connection: Upgrade||"
	switched = "HTTP/1.1 101 Switching Protocols|Upgrade: websocket|Connection: Upgrade||"
)

func get(path string) string { return "GET " + path + " HTTP/1.1|Host: a|@|" }

func TestEachPipelinedRequestGetsToItsOwnBackend(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		const byHost = "GET / HTTP/1.1|Host: Other.Test.:443|@|"
		client := s.dial()
		s.say(client, strings.ReplaceAll(get("/")+get("/wsx")+get("/ws/a")+byHost+get("/"), "@", "X-Forwarded-For: 6.6.6.6|"))
		backend := s.accept()
		for _, path := range []string{"/", "/wsx"} {
			s.hear(backend, get(path))
			s.move()
			s.answer(backend, client)
		}
		for _, request := range []string{get("/ws/a"), byHost} {
			expectNoMore(t, backend)
			backend = s.acceptOther()
			s.hear(backend, request)
			s.answer(backend, client)
		}
		backend = s.accept()
		s.hear(backend, get("/"))
		check(t, client.CloseWrite())
		expectEnd(t, backend, io.EOF)
		s.answer(backend, client)
		expectEnd(t, client, io.EOF)
		_, _ = client.Close(), backend.Close()
		s.awaitEmpty()
	})
}

func TestWhatFollowsAnUpgradeWaitsForItsAnswer(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		client := s.dial()
		s.say(client, upgrade+get("/hidden")+upgrade+"early")
		backend := s.acceptOther()
		s.hear(backend, upgrade)
		s.answer(backend, client)
		expectNoMore(t, backend)

		backend = s.accept()
		s.hear(backend, get("/hidden"))
		s.answer(backend, client)

		backend = s.acceptOther()
		s.hear(backend, upgrade)
		s.move()
		s.say(backend, switched+"first")
		s.hear(client, switched+"first")
		s.hear(backend, "early")
		s.move()
		carries(t, client, backend)
		carries(t, backend, client)
	})
}

func TestAnExchangeMovesAfterEveryByte(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		dribble := func(to peer, text string) {
			for _, c := range s.wire(text) {
				send(t, to, []byte{c})
				s.move()
			}
		}
		const head = "PUT / HTTP/1.1|Host: a|Transfer-Encoding: chunked|"
		const response = "HTTP/1.1 100 Go||HTTP/1.1 200 OK|Transfer-Encoding: chunked||2|ab|0|A: b||"
		client := s.dial()
		dribble(client, head)
		s.say(client, "|")
		backend := s.accept()
		dribble(client, "2|a") // chunks are passed on as they are read
		s.hear(backend, head+"@|1|a|")
		dribble(client, "b|0|A: b||")
		s.hear(backend, "1|b|0|A: b||")
		dribble(backend, response)
		s.hear(client, response)
		s.say(client, get("/"))
		expectNoMore(t, backend)
		backend = s.accept()
		s.hear(backend, get("/"))

		// That request had no body, so its leg is kept, whichever byte of the answer a move follows.
		dribble(backend, response)
		s.hear(client, response)
		s.say(client, get("/"))
		s.hear(backend, get("/"))
	})
}

func TestAClientOutlastsItsLeg(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		client := s.dial()
		for _, end := range []func(peer){func(p peer) { _ = p.Close() }, peer.reset, func(p peer) { s.say(p, answered) }} {
			s.say(client, get("/"))
			backend := s.accept()
			s.hear(backend, get("/"))
			s.answer(backend, client)
			end(backend)
			await(t, "the leg to go", func() bool { return s.here.edge.pairsTo(s.backend) == 0 })
			s.move()
		}
	})
}

func TestAClientHearsHowItsBackendFailed(t *testing.T) {
	const begun = "HTTP/1.1 200 OK|Connection: close||some"
	for name, test := range map[string]func(s site, client, backend peer){
		"no response": func(s site, client, backend peer) { backend.reset(); s.expectStatus(client, 502) },
		"not HTTP":    func(s site, client, backend peer) { s.say(backend, "hello||"); s.expectStatus(client, 502) },
		"unasked 101": func(s site, client, backend peer) { s.say(backend, switched); s.expectStatus(client, 502) },
		"a body that ends with a FIN": func(s site, client, backend peer) {
			s.say(backend, begun)
			check(s, backend.CloseWrite())
			s.hear(client, begun)
			expectEnd(s, client, io.EOF)
		},
		"a body that ends with a reset": func(s site, client, backend peer) {
			s.say(backend, begun)
			s.hear(client, begun)
			backend.reset()
			expectEnd(s, client, syscall.ECONNRESET)
		},
		"a close that crosses a request": func(s site, client, backend peer) {
			s.answer(backend, client)
			s.say(client, get("/"))
			s.hear(backend, get("/"))
			_ = backend.Close()
			expectEnd(s, client, io.EOF)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSite(t, func(_ *testing.T, s site) {
				client := s.dial()
				s.say(client, get("/"))
				backend := s.accept()
				s.hear(backend, get("/"))
				test(s, client, backend)
				_ = client.Close()
				s.awaitEmpty()
			})
		})
	}
}

func TestAfterAnEarlyAnswerTheBodyGoesOnOnlyIfItWasAccepted(t *testing.T) {
	s := newSite(t, kind{})
	for status, rest := range map[string]string{"202 Yes": "abc", "401 No": ""} {
		const request = "POST / HTTP/1.1|Host: a|Content-Length: 3|@Connection: close||"
		response := "HTTP/1.1 " + status + "|Content-Length: 0|Connection: close||"
		client := s.dial()
		s.say(client, strings.Replace(request, "Connection: close|", "", 1))
		backend := s.accept()
		s.hear(backend, request)
		s.say(backend, response)
		s.hear(client, response)
		s.move()
		s.say(client, "abc"+get("/"))
		s.hear(backend, rest)
		expectNoMore(t, backend)
		expectEnd(t, client, io.EOF)
	}
}

func TestAClientIsResetIfItsBackendAcceptsABodyAndLeavesBeforeItsEnd(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		const request = "POST / HTTP/1.1|Host: a|Content-Length: 3|@Connection: close||"
		for _, length := range []string{"Content-Length: 2|", "Content-Length: 3|", ""} {
			response := "HTTP/1.1 202 Yes|" + length + "Connection: close||ok"
			client := s.dial()
			s.say(client, strings.Replace(request, "Connection: close|", "", 1))
			backend := s.accept()
			s.hear(backend, request)
			s.say(backend, response)
			check(t, backend.Close())
			s.hear(client, response)
			expectEnd(t, client, syscall.ECONNRESET)
		}
	})
}

func TestTheEdgeAnswersWhatItCannotPassOn(t *testing.T) {
	s := newSite(t, kind{})
	s.route.Settings = poolOf()
	s.route.Rules[1].Settings = poolOf(reserve(t))
	check(t, s.here.edge.Apply([]Route{s.route}))
	for request, status := range map[string]int{
		get("/"): 404, get("/WS"): 404, get("/ws/../a"): 400, get("/ws/%2e%2E/a"): 400, get("/ws/..;/a"): 400, get("//ws"): 400, get("/ws%2Fa"): 400, get(`/ws\a`): 400,
		"GET / HTTP/1.1|Host: other.test||": 503, "GET / HTTP/1.1|A: " + strings.Repeat("a", 30*http1.MaxHead): 431,
	} {
		client := s.dial()
		s.say(client, request)
		s.expectStatus(client, status)
	}
	s.say(s.dial(), get("/%77s/a%2Fb"))
	s.hear(s.acceptOther(), get("/%77s/a%2Fb"))
}

func TestMovesDoNotRestartTheTimeForAHead(t *testing.T) {
	s := newSite(t, kind{})
	for _, l := range []*listener{s.here, s.there} {
		l.edge.maxHeadTime = time.Second
		check(t, l.edge.Apply([]Route{s.route})) // which orders that before any client's read of it
	}
	client, began := s.dial(), time.Now()
	s.say(client, "GET / HTTP/1.1|")
	var answer atomic.Pointer[[]byte]
	go func() { answer.Store(new(first(io.ReadAll(client)))) }()
	for ; answer.Load() == nil; time.Sleep(10 * time.Millisecond) { // its time stands still in transit
		s.move()
	}
	if got := *answer.Load(); !bytes.HasPrefix(got, []byte("HTTP/1.1 408 ")) || time.Since(began) < time.Second {
		t.Fatalf("it got %q after %v", got, time.Since(began))
	}
}

func TestAClientThatComesUndialledFromAnEdgeWithoutHTTPIsRead(t *testing.T) {
	s := newSite(t, kind{})
	unread := s.route // it waits for a hello, and so does not dial
	unread.HTTP, unread.Rules = false, []Rule{{Match: Match{SNI: "a"}, Settings: s.route.Settings}}
	check(t, s.here.edge.Apply([]Route{unread}))
	client := s.dial()
	await(t, "its pair", func() bool { return len(s.here.edge.pairs.all()) == 1 })
	s.move()
	s.say(client, "GET /ws HTTP/1.1|Host: a|X-Forwarded-For: 6.6.6.6||")
	s.hear(s.acceptOther(), get("/ws"))
}

func TestAClientThatAsksNothingIsClosed(t *testing.T) {
	s := newSite(t, kind{})
	s.route.IdleTimeout = time.Second
	check(t, s.here.edge.Apply([]Route{s.route}))
	expectEnd(t, s.dial(), io.EOF)
}

// Stock clients and servers, with bodies of every size and both framings, while the pairs move without a pause.
func TestRequestsUnderLoadAreAnsweredRightlyThroughMoves(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		for name, ln := range map[string]net.Listener{"/": s.backend, "/ws": s.other} {
			if s.route.BackendTLS != nil {
				ln = tls.NewListener(ln, s.cert.Server)
			}
			server := &http.Server{ReadHeaderTimeout: patience, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				w.Header().Set("Seen", fmt.Sprint(name, r.Header["X-Forwarded-For"]))
				_, _ = w.Write(body) //nolint:gosec // an echo
			})}
			go func() { _ = server.Serve(ln) }()
			t.Cleanup(func() { _ = server.Close() })
		}
		var clients sync.WaitGroup
		var moves atomic.Int32
		for range 8 {
			client := s.dial()
			clients.Go(func() {
				for in, n := bufio.NewReader(client), 0; (n < 50 || moves.Load() < 30) && !t.Failed(); n++ {
					if err := exchangeAtRandom(client, in); err != nil {
						t.Error(err)
					}
				}
			})
		}
		for ; moves.Load() < 30; moves.Add(1) {
			s.move()
		}
		clients.Wait()
	})
}

func exchangeAtRandom(client io.Writer, in *bufio.Reader) error {
	path, body := []string{"/", "/", "/ws"}[rand.N(3)], noise(1+rand.N(1<<rand.N(20)))
	request := first(http.NewRequest(http.MethodPost, "http://a"+path, bytes.NewReader(body))) //nolint:noctx // it is only written
	if request.Header.Set("X-Forwarded-For", "6.6.6.6"); rand.N(2) == 0 {
		request.ContentLength = -1
	}
	if err := request.Write(client); err != nil {
		return err
	}
	response, err := http.ReadResponse(in, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(got, body) || response.Header.Get("Seen") != path+"[127.0.0.1]" {
		return fmt.Errorf("%d bytes to %s got %s from %s, with %d: %w", len(body), path, response.Status, response.Header.Get("Seen"), len(got), err)
	}
	return nil
}

// BenchmarkRequest times one client's requests and responses, with the edge reading them and with it only passing bytes.
func BenchmarkRequest(b *testing.B) {
	for _, size := range []int{100, 1 << 20} {
		for _, reads := range []bool{false, true} {
			b.Run(fmt.Sprintf("size=%d/http=%v", size, reads), func(b *testing.B) {
				s := site{world: newWorld(b, kind{})}
				s.route.HTTP = reads
				client := s.start().dial()
				request := s.wire("GET /api/items?page=2 HTTP/1.1|Host: chat.example.com|User-Agent: Mozilla/5.0|Accept: */*|Cookie: session=0123456789abcdef|@|")
				response := append(s.wire(fmt.Sprintf("HTTP/1.1 200 OK|Content-Type: text/plain|Content-Length: %d||", size)), noise(size)...)
				send(b, client, request)
				backend, got := s.accept(), make([]byte, len(response))
				go func() {
					for asked := make([]byte, len(request)); first(io.ReadFull(backend, asked)) == len(asked); {
						_, _ = backend.Write(response)
					}
				}()
				for b.Loop() {
					_, err := io.ReadFull(client, got)
					check(b, err)
					send(b, client, request)
				}
			})
		}
	}
}

// patientWithBodies keeps a slow host from using up the time for which a head waits.
func (s site) patientWithBodies() {
	for _, l := range []*listener{s.here, s.there} {
		l.edge.maxBodyTime = time.Hour
		check(s, l.edge.Apply([]Route{s.route})) // which orders that before any client's read of it
	}
}

// Node.js goes on reading after its answer, and Go drains the body before its own, unless they were asked to close.
func TestASmallBodyGoesWithItsHeadAndAsksForNoClose(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.patientWithBodies()
		const head = "PUT / HTTP/1.1|Host: a|Content-Length: 60000|@|"
		client, third := s.dial(), strings.Repeat("a b\n", 5000)
		for _, piece := range []string{head, third, third} {
			s.say(client, piece)
			s.move()
		}
		s.say(client, third+get("/"))
		backend := s.accept()
		s.hear(backend, head+third+third+third)
		s.answer(backend, client)
		expectNoMore(t, backend)
		s.hear(s.accept(), get("/"))
	})
}

func TestAHeadWaitsForNoBodyThatIsLargeOrIsNotOnItsWay(t *testing.T) {
	s := newSite(t, kind{})
	s.patientWithBodies()
	for fields, ends := range map[string]bool{"Content-Length: 65536|": false, "Expect: 100-continue|Content-Length: 3|": false, "Content-Length: 3|": true} {
		client, head := s.dial(), "PUT / HTTP/1.1|Host: a|"+fields
		if s.say(client, head+"|"); ends {
			check(t, client.CloseWrite())
		}
		s.hear(s.accept(), head+"@Connection: close||")
	}
}

func TestALargeUploadThatCrossesItsEarlyAnswerIsReadOrItsClientIsTold(t *testing.T) {
	bug, s := testkit.KnownBug(t, "J40"), newSite(t, kind{})
	client := s.dial()
	s.say(client, "PUT / HTTP/1.1|Host: a|Content-Length: 70000||"+strings.Repeat("a", 70000))
	backend := s.accept()
	request, err := http.ReadRequest(bufio.NewReader(backend))
	check(t, err)
	_, err = io.Copy(io.Discard, request.Body)
	check(t, err)
	s.answer(backend, client)
	if request.Close {
		bug.Errorf("the client has a success, though the edge has told the backend that it may close without reading the body")
	}
}
