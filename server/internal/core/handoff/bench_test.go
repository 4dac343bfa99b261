package handoff

import (
	"net/netip"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A benchGateway's workers and kernel answer at once, and its store after a while.
type benchGateway struct {
	*Node
	peer      *benchGateway
	inbox     []Event
	spent     time.Duration
	sockets   SocketID
	published Published
	storedAt  time.Duration
	moved     int
}

const benchWorkers = 63

func newBenchGateway(self steering.Peer, layout steering.Layout, first ID) *benchGateway {
	g := &benchGateway{}
	g.Node, _ = Recover(Config{Self: self, Layout: layout, FirstID: first}, 0, Leftovers{})
	for w := range WorkerID(benchWorkers) {
		g.Step(0, Joined{Worker: w + 1, Process: int(w + 1), Port: vip.Port(), Capacity: 18_000})
		g.Step(0, Ready{w + 1})
	}
	return g
}

func (g *benchGateway) work(now time.Duration) {
	if g.storedAt != 0 && now >= g.storedAt {
		g.inbox, g.storedAt = append(g.inbox, g.published), 0
	}
	begun := time.Now()
	for i := 0; i < len(g.inbox); i++ {
		for _, a := range g.Step(now, g.inbox[i]) {
			g.perform(now, a)
		}
		g.TickInterval()
	}
	g.inbox, g.spent = g.inbox[:0], g.spent+time.Since(begun)
}

func (g *benchGateway) perform(now time.Duration, action Action) {
	hear := func(ev Event) { g.inbox = append(g.inbox, ev) }
	answer := func(groups []Group) {
		answers := make(Answers, len(groups))
		for i, group := range groups {
			answers[i].Loan = group.Loan
		}
		hear(answers)
	}
	switch a := action.(type) {
	case Message:
		g.peer.inbox = append(g.peer.inbox, a)
	case Yield:
		answer(a.Groups)
	case Adopt:
		answer(a.Groups)
	case Poll:
		hear(Answered{Loan: Loan{Handoff: a.ID, Worker: a.Worker}})
	case Flush:
		hear(Flushed(a))
	case Dump:
		hear(Dumped{Handoff: a.Handoff, Results: make([]Result, len(a.Loans))})
	case Restore:
		results := make([]Result, len(a.Conns))
		for i := range results {
			g.sockets++
			results[i].Socket = g.sockets
		}
		hear(Restored{a.Handoff, results})
	case Resume:
		hear(Settled{a.Handoff})
	case Release:
		hear(Settled{a.Handoff})
	case Publish:
		if _, g.published.Version = g.Holdings(); g.storedAt == 0 {
			g.storedAt = now + 20*time.Millisecond
		}
	case Ask:
		audit := &Audit{Source: g.self.Addr, Questions: a.Questions}
		g.peer.Step(now, audit)
		hear(Stated{Target: a.Target, Statement: audit.Statement})
	case Decided:
		g.moved += a.Moved
	}
}

// A drain can go no faster than its source's loop. This is the core's share of that, for a gateway of a million that is emptied in 10 s.
func BenchmarkDrain(b *testing.B) {
	const conns, buckets, handoffsInATick = 1_000_000, 1 << 15, 6
	layout := steering.Layout{VIPs: []netip.Addr{vip.Addr()}, Buckets: buckets}
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // the two sides share a heap here, so collection is timed apart
	for b.Loop() {
		source, target := newBenchGateway(here, layout, 1<<32), newBenchGateway(there, layout, 2<<32)
		source.peer, target.peer = target, source
		var claims Inherit
		var moves Intend
		for id := range steering.Bucket(buckets) {
			claims.Claims, moves.Moves = append(claims.Claims, steering.Claim{Bucket: id, Epoch: 1}), append(moves.Moves, Move{id, there})
		}
		source.Step(0, claims)
		empty, _ := collect()
		for i := range conns {
			f := steering.NewFlow(netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, 0, byte(i >> 15)}), uint16(1024+i&0x7fff)), vip)
			source.Step(0, Opened{Worker: WorkerID(layout.Bucket(f)%benchWorkers + 1), Socket: SocketID(i + 1), Flow: f})
		}
		full, marking := collect()
		b.ReportMetric(float64(full.HeapAlloc-empty.HeapAlloc)/conns, "B/entry")
		b.ReportMetric(float64(marking.Milliseconds()), "ms/collection")
		begun := time.Now()
		source.Inventory(nil, nil)
		b.ReportMetric(float64(time.Since(begun).Milliseconds()), "ms/inventory")
		source.Step(0, moves)
		source.Step(0, Published{source.publishing.version})

		for now, next := time.Minute, steering.Bucket(0); next < buckets || len(source.sources) > 0; now += briskTick {
			for last := min(next+handoffsInATick, buckets); next < last; next++ {
				source.inbox = append(source.inbox, Start{Request: uint64(next + 1), Buckets: []steering.Bucket{next}})
			}
			source.inbox, target.inbox = append(source.inbox, Tick{}), append(target.inbox, Tick{})
			for len(source.inbox) > 0 {
				source.work(now)
				target.work(now)
			}
		}
		if source.moved != conns {
			b.Fatalf("it moved %d", source.moved)
		}
		after, _ := collect()
		b.ReportMetric(float64(after.TotalAlloc-full.TotalAlloc)/conns, "B/move")
		b.ReportMetric(float64(source.spent.Microseconds())/conns, "µs/source")
		b.ReportMetric(float64(target.spent.Microseconds())/conns, "µs/target")
	}
}

func collect() (m runtime.MemStats, took time.Duration) {
	begun := time.Now()
	runtime.GC()
	took = time.Since(begun)
	runtime.ReadMemStats(&m)
	return m, took
}
