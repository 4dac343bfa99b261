package agenttest

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A gate is an [host.Gate] that holds routes and sees no packet. Every front answers it.
type gate struct {
	layout steering.Layout

	mu          sync.Mutex
	incarnation uint64
	retired     bool
	unleased    bool
	buckets     map[steering.Bucket]steering.Route
	flows       map[steering.Flow]steering.Route
	records     [steering.Slots]steering.Record
	ports       map[uint16]uint32
	members     map[netip.Addr]bool
	memo        []byte
	checkFence  func() error
	swelling    time.Time // since when the packets that it has sent grow without end
}

func newGate(layout steering.Layout) *gate {
	g := &gate{layout: layout, ports: map[uint16]uint32{}, members: map[netip.Addr]bool{}}
	_, _ = g.Clear(), g.Reincarnate()
	return g
}

// lock is for "defer g.lock()()".
func (g *gate) lock() (unlock func()) {
	g.mu.Lock()
	return g.mu.Unlock
}

// canSend reports whether f is not fenced.
func (g *gate) canSend(f steering.Flow) bool {
	defer g.lock()()
	route, own := g.flows[f]
	if !own {
		route = g.buckets[g.layout.Bucket(f)]
	}
	if route.Kind != steering.InHandoff {
		return route.Kind == steering.Local
	}
	phase := g.records[route.Slot].Phase
	return phase == steering.Holding || phase == steering.Aborted || phase == steering.Active
}

func (g *gate) Bucket(b steering.Bucket) steering.Route       { defer g.lock()(); return g.buckets[b] }
func (g *gate) SetBucket(b steering.Bucket, r steering.Route) { defer g.lock()(); g.buckets[b] = r }
func (g *gate) Record(s steering.Slot) steering.Record        { defer g.lock()(); return g.records[s] }
func (g *gate) SetRecord(s steering.Slot, r steering.Record)  { defer g.lock()(); g.records[s] = r }
func (g *gate) SetPhase(s steering.Slot, p steering.Phase)    { defer g.lock()(); g.records[s].Phase = p }

func (g *gate) NoteShutWindow(int, uint32) error      { return nil }
func (g *gate) CloneQueued(steering.Flow) bool        { return false }
func (g *gate) QueueCleared() time.Duration           { return math.MaxInt64 }
func (g *gate) UrgentByte(int, uint64) (uint32, bool) { return 0, false }
func (g *gate) SpendCookie(steering.Flow) error       { return nil }
func (g *gate) LastDeparture(steering.Flow) time.Time { return time.Time{} }

func (*gate) LeaseLeft() time.Duration { return time.Hour }
func (*gate) AskLastAck(steering.Flow, func(_, _ netip.AddrPort)) steering.LastAck {
	return steering.LastAck{}
}
func (*gate) Lingers(steering.Flow) time.Duration             { return 0 }
func (*gate) Lingering() ([]steering.Flow, error)             { return nil, nil }
func (*gate) Ended() ([]steering.Ended, error)                { return nil, nil }
func (*gate) KeepEnded([]steering.Ended, time.Duration) error { return nil }
func (*gate) Reserve(steering.Flow, time.Duration) error      { return nil }
func (*gate) ReserveNone() error                              { return nil }
func (*gate) FenceSynAcks([]steering.Flow) error              { return nil }
func (*gate) Hearing(steering.Flow) uint32                    { return 0 }
func (*gate) PlanKeepalive(steering.Flow) bool                { return false }
func (*gate) ForgetEnded([]steering.EndedKey) error           { return nil }

func (g *gate) CheckFence() error {
	defer g.lock()()
	if g.checkFence == nil {
		return nil
	}
	return g.checkFence()
}

// OnCheckingFence has f answer whenever the agent asks whether its gate is still ahead of other programs.
func (g *Gateway) OnCheckingFence(f func() error) {
	gate := g.machine.Load().gate
	defer gate.lock()()
	gate.checkFence = f
}

func (g *gate) Flows() (map[steering.Flow]steering.Route, error) {
	defer g.lock()()
	return maps.Clone(g.flows), nil
}

func (g *gate) SetFlow(f steering.Flow, r steering.Route) error {
	defer g.lock()()
	g.flows[f] = r
	return nil
}

func (g *gate) DeleteFlow(f steering.Flow) error {
	defer g.lock()()
	delete(g.flows, f)
	return nil
}

func (g *gate) Ports() (map[uint16]uint32, error) { defer g.lock()(); return maps.Clone(g.ports), nil }
func (g *gate) ClosePort(port uint16) error       { defer g.lock()(); delete(g.ports, port); return nil }

func (*gate) Unclosed() (map[uint64]uint16, error) { return nil, nil }
func (*gate) NoteClosed(uint64) error              { return nil }
func (*gate) GiveUpUnclosed() int                  { return 0 }

func (*gate) DelayRefusals(time.Duration) error { return nil }

func (g *gate) OpenPort(port uint16, owner uint32) error {
	defer g.lock()()
	g.ports[port] = owner
	return nil
}

func (g *gate) HighestEpoch() (highest steering.Epoch) {
	defer g.lock()()
	for _, r := range g.buckets {
		highest = max(highest, r.Epoch)
	}
	return highest
}

func (g *gate) Incarnation() uint64 { defer g.lock()(); return g.incarnation }
func (g *gate) Leased() bool        { defer g.lock()(); return !g.retired && !g.unleased }
func (g *gate) Retire()             { defer g.lock()(); g.retired = true }
func (g *gate) Retired() bool       { defer g.lock()(); return g.retired }

func (g *gate) Clear() error {
	defer g.lock()()
	g.buckets, g.flows = map[steering.Bucket]steering.Route{}, map[steering.Flow]steering.Route{}
	clear(g.records[:])
	return nil
}

func (g *gate) Reincarnate() error { return g.Resume(rand.Uint64() | 2) }

func (g *gate) Resume(incarnation uint64) error {
	defer g.lock()()
	g.incarnation, g.retired = incarnation, false
	return nil
}

func (*gate) SetKeys(steering.Keys) error { return nil }

func (g *gate) WriteMemo(v any) (err error) {
	defer g.lock()()
	g.memo, err = json.Marshal(v)
	return err
}

func (g *gate) readMemo(v any) error {
	defer g.lock()()
	if g.memo == nil {
		return nil
	}
	return json.Unmarshal(g.memo, v)
}

func (g *gate) Members() ([]netip.Addr, error) {
	defer g.lock()()
	return slices.Collect(maps.Keys(g.members)), nil
}

func (g *gate) SetMember(addr netip.Addr, member bool) error {
	defer g.lock()()
	if delete(g.members, addr); member {
		g.members[addr] = true
	}
	return nil
}

// The rest concern only packets.

func (*gate) Maintain(context.Context, *slog.Logger) error               { return nil }
func (*gate) CopyTo(steering.Bucket, steering.Epoch, []netip.Addr) error { return nil }

func (*gate) AwaitLatecomers(steering.Bucket, steering.Epoch, time.Duration, []steering.Flow) error {
	return nil
}
func (*gate) StopAwaiting(steering.Bucket) error                     { return nil }
func (*gate) Awaited() (map[steering.Bucket]time.Duration, error)    { return nil, nil }
func (*gate) Opening(steering.Flow) (o steering.Opening, known bool) { return o, false }
func (*gate) KeepOpening(steering.Opening) error                     { return nil }
func (*gate) RoomForOpenings(time.Duration) int                      { return 0 }
func (*gate) ForgetOpening(steering.OpeningKey, time.Duration) error { return nil }
func (*gate) KeptOpenings() ([]steering.Opening, error)              { return nil, nil }
func (*gate) ResetOpenings() []steering.OpeningKey                   { return nil }
func (*gate) Acknowledged() []steering.OpeningKey                    { return nil }

func (*gate) MayReset() bool                                                  { return true }
func (*gate) ExtendIfReached(time.Duration)                                   {}
func (*gate) AllowResets(time.Duration)                                       {}
func (*gate) LacksSACK(steering.Flow) bool                                    { return false }
func (*gate) AddFront(netip.Addr, bool) error                                 { return nil }
func (*gate) Waiters() ([]failover.Waiter, error)                             { return nil, nil }
func (*gate) Reset(failover.Resets) error                                     { return nil }
func (*gate) Signs() (map[netip.Addr]failover.Sign, error)                    { return nil, nil }
func (*gate) Handshakes(func(steering.Flow, bool, time.Duration)) (lost bool) { return false }
func (*gate) Traffic() (map[steering.Bucket]steering.Usage, error)            { return nil, nil }
func (*gate) NoteSACK(steering.Flow)                                          {}
func (*gate) Nominate([]steering.Flow) error                                  { return nil }

func (g *gate) Counters() (map[string]uint64, error) {
	defer g.lock()()
	counters := map[string]uint64{}
	if !g.swelling.IsZero() {
		counters["sent"] = uint64(1e4 * math.Pow(3, min(time.Since(g.swelling).Seconds(), 30)))
	}
	return counters, nil
}

func (g *gate) Sent() (uint64, error) {
	counters, err := g.Counters()
	return counters["sent"], err
}

func (*gate) WatchPort(uint16) error                 { return nil }
func (*gate) NoteUnclosed(int, uint64, uint16) error { return nil }

// QuietBuckets counts those whose unknown clients its gate would not reset.
func (g *Gateway) QuietBuckets() (n int) {
	gate := g.machine.Load().gate
	defer gate.lock()()
	for _, route := range gate.buckets {
		if route.Quiet {
			n++
		}
	}
	return n
}
