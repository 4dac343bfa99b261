package backbone_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func check(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain for", what)
		}
	}
}

// A site is a log whose disk the test may change while it is stopped.
type site struct {
	t    *testing.T
	own  bool // a stock NATS, with a router that outlives it
	addr netip.AddrPort
	dir  string
	stop func()
}

func onEachSite(t *testing.T, test func(*testing.T, *site)) {
	t.Parallel()
	for name, own := range map[string]bool{"embedded": false, "own NATS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &site{t: t, own: own, addr: netip.AddrPortFrom(backbonetest.Host(), 0), dir: t.TempDir()}
			s.start()
			t.Cleanup(func() { s.stop() })
			if own {
				check(t, s.client().Route(t.Context()))
			}
			test(t, s)
		})
	}
}

func (s *site) start() {
	if !s.own {
		embedded := backbonetest.StartAt(s.t, s.addr, s.dir, 1<<24)
		s.addr, s.stop = embedded.Addr(), embedded.Close
		return
	}
	backbonetest.AwaitClosed(s.t, s.addr.String())
	options := &server.Options{Host: s.addr.Addr().String(), Port: int(s.addr.Port()), HTTPHost: s.addr.Addr().String(), HTTPPort: backbone.MonitorPort,
		JetStream: true, SyncAlways: true, JetStreamMaxStore: 1 << 25, JetStreamMaxMemory: 1 << 20, StoreDir: s.dir, NoSigs: true}
	if options.Port == 0 {
		options.Port = server.RANDOM_PORT
	}
	own, err := server.NewServer(options)
	check(s.t, err)
	if own.Start(); !own.ReadyForConnections(time.Minute) {
		s.t.Fatal("NATS has not started")
	}
	s.addr, s.stop = own.Addr().(*net.TCPAddr).AddrPort(), func() { own.Shutdown(); own.WaitForShutdown() }
	nc, err := nats.Connect(s.addr.String(), nats.Timeout(time.Minute))
	check(s.t, err)
	defer nc.Close()
	check(s.t, backbone.CreateStream(s.t.Context(), nc, 1<<24, 1))
}

func (s *site) restart(meanwhile func()) {
	s.stop()
	backbonetest.Reboot(s.t, s.dir) // so that it takes another witness to find a loss
	meanwhile()
	s.start()
}

// backup returns a function that puts the disk back as it is now. Like a snapshot, it leaves no broken seal.
func (s *site) backup() (restore func()) {
	copied := filepath.Join(s.t.TempDir(), "log")
	s.restart(func() { check(s.t, os.CopyFS(copied, os.DirFS(s.dir))) })
	check(s.t, os.RemoveAll(filepath.Join(copied, "jetstream", "$G", "streams", "fanout", "seal")))
	return func() { s.dir = copied }
}

// losses returns the ways to lose what is published from now on.
var losses = map[string]func(*site) (lose func()){
	"empty": func(s *site) func() { return func() { s.dir = s.t.TempDir() } },
	"older": (*site).backup,
	"without its tail": func(s *site) func() {
		block := filepath.Join(s.dir, "jetstream", "$G", "streams", "fanout", "msgs", "1.blk")
		info, err := os.Stat(block)
		check(s.t, err)
		return func() { check(s.t, os.Truncate(block, info.Size())) }
	},
}

func afterEachLoss(t *testing.T, test func(*testing.T, *site, func(*site) func())) {
	t.Parallel()
	for name, prepare := range losses {
		t.Run(name, func(t *testing.T) { onEachSite(t, func(t *testing.T, s *site) { test(t, s, prepare) }) })
	}
}

func (s *site) client() *backbone.Client { return backbone.NewClient(s.t.Context(), s.addr.String()) }

func newHub(t *testing.T, c *backbone.Client) *fanout.Hub {
	hub, err := c.NewHub(t.Context(), func(m fanout.Message) []byte { return fmt.Appendf(nil, "%s ", m.Payload) })
	check(t, err)
	return hub
}

func join(hub *fanout.Hub) *fanout.Subscriber {
	s := hub.NewSubscriber(nil, func() {})
	<-hub.Sync()
	s.Add("t")
	return s
}

func wantMessages(t *testing.T, s *fanout.Subscriber, first, last int) {
	t.Helper()
	var got, want []byte
	for n := first; n <= last; n++ {
		want = fmt.Appendf(want, "%d ", n)
	}
	await(t, "messages", func() bool { got = s.Take(got, 1<<20); return len(got) >= len(want) || s.Slow() })
	if string(got) != string(want) {
		t.Fatalf("got %q, want %q; ended: %v", got, want, s.Slow())
	}
}

func wantEnded(t *testing.T, s *fanout.Subscriber) {
	t.Helper()
	wantEndedAfter(t, s, "")
}

// wantEndedAfter allows the lost messages, from the first, since a router that outlives the log has them until it notices.
func wantEndedAfter(t *testing.T, s *fanout.Subscriber, lost string) {
	t.Helper()
	var got []byte
	await(t, "the subscriber to be ended", func() bool {
		if got = s.Take(got, 100); !strings.HasPrefix(lost, string(got)) {
			t.Fatalf("it got %q after a gap", got)
		}
		return s.Slow()
	})
}

func TestARestartThatLosesNothingEndsNobody(t *testing.T) {
	onEachSite(t, func(t *testing.T, s *site) {
		publisher, hub := s.client(), newHub(t, s.client())
		stays, moves := join(hub), join(hub)
		for n := 1; n <= 3; n++ { // the first time, the log is empty
			positions := moves.Leave()
			s.restart(func() {})
			publish(t, publisher, numbered(n, n)...)
			moves = newHub(t, s.client()).NewSubscriber(positions, func() {})
			wantMessages(t, stays, n, n)
			wantMessages(t, moves, n, n)
		}
	})
}

func TestALossEndsSubscribersAndNewOnesAreServed(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, s *site, prepare func(*site) func()) {
		publish(t, s.client(), numbered(1, 3)...)
		lose := prepare(s)
		hub := newHub(t, s.client())
		old, idle := join(hub), join(hub)
		publish(t, s.client(), numbered(4, 8)...)
		wantMessages(t, old, 4, 8)
		wantMessages(t, idle, 4, 8)
		idle.Add("u") // which notes how far it has got
		idle.Remove("u")
		idle.Remove("t")

		s.restart(lose)
		await(t, "the loss to be noticed, with nothing published", old.Lost)
		publish(t, s.client(), numbered(9, 9)...)
		fresh := join(hub)
		idle.Add("t")
		publish(t, s.client(), numbered(10, 20)...)
		wantMessages(t, fresh, 10, 20)
		wantMessages(t, idle, 10, 20)
		wantEnded(t, hub.NewSubscriber(old.Leave(), func() {}))
	})
}

// The log is longer than ever by the time that it is asked, and only the position remembers what it was.
func TestAPositionInALostLogIsRefused(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, s *site, prepare func(*site) func()) {
		publish(t, s.client(), numbered(1, 3)...)
		lose := prepare(s)
		path := backbonetest.NewPath(t, s.addr.String())
		moves := join(newHub(t, backbone.NewClient(t.Context(), path.Addr())))
		publish(t, backbone.NewClient(t.Context(), path.Addr()), numbered(4, 8)...)
		wantMessages(t, moves, 4, 8)
		positions := moves.Leave()
		path.Close()

		s.restart(lose)
		publish(t, s.client(), numbered(9, 20)...)
		hub := newHub(t, s.client())
		positions = hub.NewSubscriber(positions, func() {}).Leave() // too soon for an answer
		wantEnded(t, hub.NewSubscriber(positions, func() {}))
	})
}

// All that this hub has seen is still in the log. Only the publisher knows better.
func TestALossEndsASubscriberThatNeverSawTheLostMessages(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, s *site, prepare func(*site) func()) {
		publisher := s.client()
		publish(t, publisher, numbered(1, 3)...)
		lose := prepare(s)
		path := backbonetest.NewPath(t, s.addr.String())
		cutOff := join(newHub(t, backbone.NewClient(t.Context(), path.Addr())))
		path.Hold()
		publish(t, publisher, numbered(4, 8)...)
		s.restart(lose)
		publish(t, publisher, numbered(9, 20)...)
		path.Break()
		wantEndedAfter(t, cutOff, "4 5 6 7 8 ")
	})
}

func TestAPublisherThatHasFallenSilentStillReportsALoss(t *testing.T) {
	onEachSite(t, func(t *testing.T, s *site) {
		restore := s.backup()
		path := backbonetest.NewPath(t, s.addr.String())
		cutOff := join(newHub(t, backbone.NewClient(t.Context(), path.Addr())))
		path.Hold()
		publish(t, s.client(), numbered(1, 3)...)
		s.restart(restore)
		path.Break()
		wantEndedAfter(t, cutOff, "1 2 3 ")
	})
}

func TestAStreamThatIsMadeAgainUnderLiveLinksEndsSubscribers(t *testing.T) {
	t.Parallel()
	s := &site{t: t, own: true, addr: netip.AddrPortFrom(backbonetest.Host(), 0), dir: t.TempDir()}
	s.start()
	defer s.stop()
	check(t, s.client().Route(t.Context()))
	subscriber := join(newHub(t, s.client()))
	publish(t, s.client(), numbered(1, 3)...)
	wantMessages(t, subscriber, 1, 3)

	nc, err := nats.Connect(s.addr.String(), nats.Timeout(time.Minute))
	check(t, err)
	defer nc.Close()
	_, err = nc.Request("$JS.API.STREAM.DELETE.fanout", nil, time.Minute)
	check(t, err)
	check(t, backbone.CreateStream(t.Context(), nc, 1<<24, 1))
	publish(t, s.client(), numbered(4, 20)...)
	wantEnded(t, subscriber)
}

func TestTheLargestPublicationIsDeliveredAndALargerOneRefused(t *testing.T) {
	onEachSite(t, func(t *testing.T, s *site) {
		client := s.client()
		sized := func(id, topic string, size int) backbone.Publication {
			return backbone.Publication{ID: id, Topic: topic, Payload: []byte(strings.Repeat(id, size-len(id)-len(topic)))}
		}
		if _, err := client.Publish(t.Context(), sized("1", "a", 10), sized("2", "a", backbone.MaxPublication+1)); !errors.Is(err, backbone.ErrTooLarge) || head(t, client) != 0 {
			t.Fatalf("error %v, and %d published", err, head(t, client))
		}
		publish(t, client, sized("3", "a", 100_000), sized("4", "b", backbone.MaxPublication))
		moved := newHub(t, client).NewSubscriber([]fanout.Position{{Topic: "a"}, {Topic: "b"}}, func() {})
		var got []byte
		await(t, "both", func() bool { got = moved.Take(got, 2<<20); return len(got) == 100_000+backbone.MaxPublication-2 })
	})
}

// BenchmarkPublish shows what the sync costs on the disk of $TMPDIR.
func BenchmarkPublish(b *testing.B) {
	for _, batch := range []int{1, 128} {
		b.Run(fmt.Sprint(batch, " at a time"), func(b *testing.B) {
			client, pubs := backbone.NewClient(b.Context(), backbonetest.Start(b, backbone.DefaultRetention)), make([]backbone.Publication, batch)
			_, err := client.Head(b.Context())
			check(b, err)
			for b.Loop() {
				for i := range pubs {
					pubs[i] = backbone.Publication{ID: rand.Text(), Topic: "t", Payload: make([]byte, 1000)}
				}
				_, err := client.Publish(b.Context(), pubs...)
				check(b, err)
			}
			b.ReportMetric(float64(b.N*batch)/b.Elapsed().Seconds(), "messages/s")
		})
	}
}
