package repair

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// These benchmarks give the figures in journal/decisions/priming.md. A bulk run takes six
// seconds, so pick some:
//
//	go test ./server/internal/kernel/repair -run '^$' -bench Bulk/150ms/download -benchtime 5x

// A technique is a restore that is denied part of its snapshot.
type technique struct {
	name  string
	strip func(*Snapshot) // nil for no move at all
}

var (
	noMove    = technique{"no move", nil}
	plain     = technique{"plain", func(s *Snapshot) { rttOnly.strip(s); s.Path.RttMicros, s.Path.MinRttMicros = 0, 0 }}
	rttOnly   = technique{"RTT", func(s *Snapshot) { andWindow.strip(s); s.Path.CongestionWindow, s.Send.Overdue = 0, false }}
	andWindow = technique{"window", func(s *Snapshot) { s.Path.PastSlowStart, s.Path.Bandwidth = false, 0 }}
	full      = technique{"full", func(*Snapshot) {}}
)

const measuredFreeze = 10 * time.Millisecond

func (c *conn) moveWith(t technique) {
	if t.strip == nil {
		return
	}
	z := c.dumpNow()
	t.strip(z.snap)
	time.Sleep(measuredFreeze)
	z.commit()
}

// stream sends flat out for a while, and returns the rate delivered in Mbit/s.
func stream(from, to *end, period time.Duration, during func()) float64 {
	start, before := time.Now(), to.read
	during()
	for time.Since(start) < period {
		from.offer(1 << 20)
		to.drain()
		time.Sleep(time.Millisecond)
	}
	return float64(to.read-before) * 8 / 1e6 / time.Since(start).Seconds()
}

var bulkPaths = []shape{
	{rtt: 50 * time.Millisecond, rate: 100e6, queue: 50 * time.Millisecond},
	{rtt: 80 * time.Millisecond, rate: 50e6, queue: 20 * time.Millisecond},
	{rtt: 150 * time.Millisecond, rate: 20e6, queue: 150 * time.Millisecond},
}

// BenchmarkBulk compares the second after a move, freeze included, with the
// second before.
func BenchmarkBulk(b *testing.B) {
	for _, path := range bulkPaths {
		for _, direction := range []string{"download", "upload"} {
			for _, algorithm := range []string{"cubic", "bbr"} {
				for _, t := range []technique{noMove, plain, rttOnly, andWindow, full} {
					b.Run(fmt.Sprintf("%v/%s/%s/%s", path.rtt, direction, algorithm, t.name), func(b *testing.B) {
						reportRates(b, func(f *fleet) (before, after float64) {
							f.reshape(path)
							return bulkRates(f, direction == "upload", algorithm, t)
						})
					})
				}
			}
		}
	}
}

func reportRates(b *testing.B, measure func(*fleet) (before, after float64)) {
	var before, after float64
	worst := math.Inf(1)
	for b.Loop() {
		x, y := measure(newFleet(b, ipv4))
		before, after, worst = before+x, after+y, min(worst, 100*y/x)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(before/float64(b.N), "Mbit/s-before")
	b.ReportMetric(100*after/before, "%kept")
	b.ReportMetric(worst, "%kept-worst")
}

func bulkRates(f *fleet, upload bool, algorithm string, t technique) (before, after float64) {
	c := f.dial()
	defer c.filter(loseAll)
	from, to := c.server, c.client
	if upload {
		from, to = to, from
	}
	c.must(unix.SetsockoptString(from.fd, unix.SOL_TCP, unix.TCP_CONGESTION, algorithm))
	stream(from, to, 4*time.Second, func() {})
	before = stream(from, to, time.Second, func() {})
	return before, stream(from, to, time.Second, func() { c.moveWith(t) })
}

// BenchmarkLostFlight times the delivery of a flight that the network lost
// 100 ms before a move, from the start of the move.
func BenchmarkLostFlight(b *testing.B) {
	for _, peer := range []string{"default", "no_timestamps", "no_sack"} {
		for _, segments := range []int{1, 6} {
			for _, t := range []technique{noMove, plain, rttOnly, full} {
				b.Run(fmt.Sprintf("%s/%d/%s", peer, segments, t.name), func(b *testing.B) {
					var total time.Duration
					for b.Loop() {
						f := newFleet(b, ipv6)
						if feature, lacks := strings.CutPrefix(peer, "no_"); lacks {
							f.clientNode.Sysctl("net.ipv4.tcp_"+feature, "0")
						}
						total += recoveryTime(f, segments, t)
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(total.Milliseconds())/float64(b.N), "ms")
				})
			}
		}
	}
}

func recoveryTime(f *fleet, segments int, t technique) time.Duration {
	f.reshape(shape{rtt: 50 * time.Millisecond})
	c := f.dial()
	for range 4 {
		c.exchange(3000)
	}
	c.filter(loseDownward)
	c.server.write(segments * 1400)
	time.Sleep(100 * time.Millisecond)
	c.filter(nil)
	start := time.Now()
	c.moveWith(t)
	c.client.catchUp(c.server)
	return time.Since(start)
}

// BenchmarkMove times each call for a connection that has just had a message.
func BenchmarkMove(b *testing.B) {
	for _, unread := range []int{0, 4 << 10, 1 << 20} {
		b.Run(fmt.Sprint(unread, " unread"), func(b *testing.B) {
			c := newFleet(b, ipv4).dial()
			c.server.set(unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 4<<20)
			c.server.set(unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, 4<<20)
			c.exchange(500)
			c.leaveUnread(unread)
			c.freeze()
			for name, o := range map[string]DumpOptions{"own options": {}, "inherited": {Inherited: c.on.ReadInherited(c.on.listener)}} {
				b.Run(name, func(b *testing.B) { c.on.Do(func() error { timeCalls(b, c, o); return nil }) })
			}
		})
	}
}

func timeCalls(b *testing.B, c *conn, o DumpOptions) {
	spent := map[string]time.Duration{}
	timed := func(name string, call func() error) {
		start := time.Now()
		err := call()
		spent[name] += time.Since(start)
		c.must(err)
	}
	for fd := &c.server.fd; b.Loop(); {
		var snap *Snapshot
		timed("inspect", func() (err error) { _, err = c.on.Inspect(*fd); return err })
		timed("dump", func() (err error) { snap, err = c.on.Dump(*fd, o); return err })
		timed("discard", func() error { return errors.Join(Discard(*fd), unix.Close(*fd)) })
		timed("restore", func() (err error) { *fd, err = c.on.Restore(snap, 0); return err })
		timed("activate", func() error { return c.on.Activate(*fd, snap) })
	}
	for name, total := range spent {
		b.ReportMetric(float64(total.Microseconds())/float64(b.N), "µs/"+name)
	}
}
