package backbone_test

import (
	"crypto/rand"
	"encoding/binary"
	"flag"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

var (
	drainWorkers     = flag.Int("drain.workers", 63, "on the source, and on each of three targets")
	drainSubscribers = flag.Int("drain.subscribers", 1_000_000, "on the source")
	drainRate        = flag.Int("drain.rate", 100_000, "subscribers moved in a second")
	drainBackbone    = flag.String("drain.backbone", "", "the address of one that has cores of its own. One in this process slows the hubs when it is busy, as no real one does")
)

const (
	drainTopics  = 1000
	drainMessage = 10 * time.Millisecond // from one publication to the next
)

// A follower has a topic of its own and a popular one, as the bench's clients do.
type follower struct {
	mu    sync.Mutex
	s     *fanout.Subscriber
	moved bool
	stall [2]time.Duration // before and after it moved
	taken *atomic.Int64
}

var drainBegan = time.Now()

func (f *follower) write() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for got := f.s.Take(make([]byte, 0, 64), math.MaxInt); len(got) > 0; got = got[8:] {
		stall := &f.stall[0]
		if f.moved {
			stall = &f.stall[1]
		}
		*stall = max(*stall, time.Since(drainBegan)-time.Duration(binary.BigEndian.Uint64(got)))
		f.taken.Add(1)
	}
}

func (f *follower) moveTo(hub *fanout.Hub) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.s, f.moved = hub.NewSubscriber(f.s.Leave(), f.write), true
}

func cpuUsed() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDrain moves a gateway's subscribers to three others', at a set rate, while messages flow. It has no sockets but the
// backbone's, so it shows fanout's part of a drain: the CPU of both hubs and the router, and the stall. Run it with -benchtime 1x.
func BenchmarkDrain(b *testing.B) {
	addr := *drainBackbone
	if addr == "" {
		addr = backbonetest.Start(b, backbone.DefaultRetention)
	}
	hubs := make([]*fanout.Hub, 4**drainWorkers)
	for i := range hubs {
		var err error
		hubs[i], err = backbone.NewClient(b.Context(), addr).NewHub(b.Context(), func(m fanout.Message) []byte { return slices.Clone(m.Payload) })
		check(b, err)
	}
	sources, targets := hubs[:*drainWorkers], hubs[*drainWorkers:]
	var taken atomic.Int64
	followers, audience := make([]follower, *drainSubscribers), make([]int64, drainTopics)
	for i := range followers {
		f, topic := &followers[i], int(drainTopics*math.Pow(float64(i*7919%len(followers))/float64(len(followers)), 5)) // close to Zipf's law
		audience[topic]++
		f.taken, f.s = &taken, sources[i%len(sources)].NewSubscriber(nil, f.write)
		f.s.Add("u" + strconv.Itoa(i))
		f.s.Add("t" + strconv.Itoa(topic))
	}
	for _, hub := range hubs {
		<-hub.Sync()
	}

	var drained atomic.Bool
	var owed int64
	var publisher sync.WaitGroup
	publisher.Go(func() {
		client := backbone.NewClient(b.Context(), addr)
		for n, due := 1, time.Since(drainBegan); !drained.Load(); n, due = n+1, due+drainMessage {
			time.Sleep(due - time.Since(drainBegan))
			topic := n * 389 % drainTopics
			_, err := client.Publish(b.Context(), backbone.Publication{ID: rand.Text(), Topic: "t" + strconv.Itoa(topic), Payload: binary.BigEndian.AppendUint64(nil, uint64(due))})
			if owed += audience[topic]; err != nil {
				b.Error(err)
			}
		}
	})
	began, used := time.Now(), cpuUsed()
	for i := range followers {
		time.Sleep(time.Duration(i)*time.Second/time.Duration(*drainRate) - time.Since(began))
		followers[i].moveTo(targets[i%len(targets)]) // a worker takes up one connection at a time, while others do too
	}
	drained.Store(true)
	publisher.Wait()
	for _, hub := range hubs {
		<-hub.Sync()
	}
	for taken.Load() < owed && time.Since(began) < 2*time.Minute {
		time.Sleep(time.Millisecond)
	}
	if taken.Load() != owed {
		b.Fatalf("%d deliveries, not %d", taken.Load(), owed)
	}
	b.ReportMetric(time.Since(began).Seconds(), "s")
	b.ReportMetric(float64((cpuUsed()-used).Microseconds())/float64(len(followers)), "µs/move")
	for i, name := range []string{"ms-worst-unmoved", "ms-worst-moved"} {
		var worst time.Duration
		for j := range followers {
			worst = max(worst, followers[j].stall[i])
		}
		b.ReportMetric(float64(worst.Milliseconds()), name)
	}
}
