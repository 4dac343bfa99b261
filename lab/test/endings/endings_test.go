package endings

import (
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

var (
	seed   = flag.Uint64("seed", 1, "of the clients and the faults")
	only   = flag.String("faults", "", "strike only with those that match this regular expression")
	rounds = flag.Int("rounds", 1, "how often each fault strikes")
)

const (
	patience   = 2 * time.Minute
	clients    = 144   // at once
	maxStories = 50000 // each has a port
)

type world struct {
	*labtest.Fleet
	t            *testing.T
	vips         [2]netip.Addr
	proxy        *lab.ProxyStatus
	gateways     map[netip.Addr]string
	certificates []tls.Certificate

	// The faults' own.
	source, target                  string
	random                          *rand.Rand
	workers                         map[string][]*worker // by gateway
	stopBackend                     func()
	spells                          []spell
	droppedLinks, droppedProxyLinks int

	refusing atomic.Bool
	drained  atomic.Pointer[string] // the gateway whose drain has exited 0
	started  atomic.Int32           // workers

	mu         sync.Mutex
	stories    []*story
	violations []string
}

func TestNoEndingLosesInputOrOutput(t *testing.T) {
	w := newWorld(t)
	var playing sync.WaitGroup
	var over atomic.Bool
	stop := func() { over.Store(true); playing.Wait() }
	defer stop()
	for range clients {
		playing.Go(func() {
			for s := w.nextStory(); s != nil; s = w.nextStory() {
				if w.play(s); over.Load() {
					return
				}
				time.Sleep(s.pause)
			}
		})
	}
	for range *rounds {
		for _, list := range [][]fault{faults, laterFaults} {
			for _, i := range w.random.Perm(len(list)) {
				if regexp.MustCompile(*only).MatchString(list[i].name) {
					w.cross(list[i])
				}
			}
		}
	}
	stop()
	for giveUp := time.Now().Add(patience); time.Now().Before(giveUp) && slices.ContainsFunc(w.stories, func(s *story) bool { return !s.settled() }); {
		time.Sleep(50 * time.Millisecond)
	}
	w.report()
}

// cross strikes until every transport and ending has met the fault, in a drain that had yet to end.
func (w *world) cross(f fault) {
	for range 12 {
		w.suffer(f, w.source, w.target)
		if w.source, w.target = w.target, w.source; len(w.uncrossed(f.name)) == 0 {
			return
		}
	}
	w.t.Errorf("%s never met %q", f.name, w.uncrossed(f.name))
}

func newWorld(t *testing.T) *world {
	w := &world{
		Fleet: labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 2, Buckets: 256, EchoOnly: true, Proxy: true}),
		t:     t, random: rand.New(rand.NewPCG(*seed, 0)), workers: map[string][]*worker{}, gateways: map[netip.Addr]string{},
		source: "gw1", target: "gw2",
	}
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	status := w.MustStatus()
	w.vips, w.proxy, w.certificates = [2]netip.Addr{status.VIP4, status.VIP6}, status.Proxy, issuer.TLS.Certificates
	for _, n := range status.Role(lab.Gateway) {
		w.gateways[n.Addrs[0]] = n.Name
		w.startWorkers(n.Name, false)
	}
	w.stopBackend = w.startBackend()
	t.Cleanup(func() { w.stopBackend() })
	return w
}

func (w *world) startWorkers(gateway string, ownLoops bool) {
	w.workers[gateway] = nil
	for _, t := range transports {
		if !t.viaGRIP {
			w.workers[gateway] = append(w.workers[gateway], w.startWorker(gateway, t, ownLoops))
		}
	}
}

func (w *world) nextStory() *story {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.stories) == maxStories {
		return nil
	}
	w.stories = append(w.stories, newStory(*seed, len(w.stories)))
	return w.stories[len(w.stories)-1]
}

func (w *world) story(id int) *story {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.stories[id]
}

func (w *world) violate(format string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.violations = append(w.violations, fmt.Sprintf(format, args...))
}

// report judges every story. A run that tried too little fails too.
func (w *world) report() {
	played, moved, refused := map[string]int{}, map[string]int{}, map[string]int{}
	timeouts := 0
	for _, s := range w.stories {
		w.judge(s)
		s.note(func() {
			if s.client.refused {
				refused[s.name]++
				return
			}
			if played[s.kind()]++; len(s.server.places) > 1 {
				moved[s.name]++
			}
			if errors.Is(s.server.err, os.ErrDeadlineExceeded) {
				timeouts++
			}
		})
	}
	w.t.Logf("seed %d: %d clients; moved with input: %v; refused: %v; %d writes timed out; %d links dropped, and %d of proxies",
		*seed, len(w.stories), moved, refused, timeouts, w.droppedLinks, w.droppedProxyLinks)
	if len(played) < len(transports)*len(endings) || len(moved) < len(transports) || timeouts == 0 || min(w.droppedLinks, w.droppedProxyLinks) == 0 && *only == "" {
		w.t.Errorf("too little was tried: %v", played)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, v := range w.violations[:min(len(w.violations), 20)] {
		w.t.Errorf("%d of %d: %s", i+1, len(w.violations), v)
	}
}

func (w *world) await(what string, done func() bool) {
	for giveUp := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(giveUp) {
			w.t.Fatal("gave up waiting for", what)
		}
	}
}

func (w *world) check(err error) {
	if w.t.Helper(); err != nil {
		w.t.Fatal(err)
	}
}
