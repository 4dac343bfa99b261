package handoff_test

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/testkit/trace"
)

var (
	service = netip.MustParseAddrPort("192.0.2.1:7000")
	layout  = steering.Layout{VIPs: []netip.Addr{service.Addr()}, Buckets: 1}
)

func flow(n int) steering.Flow {
	return steering.NewFlow(netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), uint16(n)), service)
}

// A stage has three gateways and one bucket, which starts on the first. Workers
// and kernels answer at once. Messages, the store and time wait to be told.
type stage struct {
	now      time.Duration
	gateways []*gateway
	sent     []handoff.Message
	inFlight []handoff.Message
	out      strings.Builder
}

// A gateway has one worker, and a socket is named after its flow.
type gateway struct {
	*stage
	self     steering.Peer
	node     *handoff.Node
	starts   int
	hearing  handoff.Hearing // of all its sockets
	remains  handoff.Leftovers
	sockets  map[handoff.SocketID]*handoff.Suspended // nil while it is served
	stubborn map[steering.Flow]bool                  // its worker declines these
	greeted  map[steering.Flow]handoff.KernelState   // those that no worker has reported
	spent    steering.Flow                           // one of them
}

func newStage() *stage {
	s := &stage{}
	for i := range 3 {
		g := &gateway{stage: s, self: steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)})}}
		s.gateways = append(s.gateways, g)
		g.boot()
	}
	s.gateways[0].step(handoff.Inherit{Claims: []steering.Claim{{Epoch: 1}}})
	return s
}

func (g *gateway) boot() {
	g.self.Incarnation++
	g.sockets, g.stubborn = map[handoff.SocketID]*handoff.Suspended{}, map[steering.Flow]bool{}
	g.greeted = map[steering.Flow]handoff.KernelState{}
	g.remains = handoff.Leftovers{
		Buckets: map[steering.Bucket]steering.Route{},
		Flows:   map[steering.Flow]steering.Route{},
		Records: map[steering.Slot]steering.Record{},
	}
	g.remains.Hearing = func(steering.Flow) handoff.Hearing { return g.hearing + 1 }
	g.restart()
}

// restart starts an agent, whose IDs begin with the gateway's number and its own.
func (g *gateway) restart() {
	g.starts++
	ids := slices.Sorted(maps.Keys(g.sockets))
	g.remains.Sockets = nil
	for _, id := range ids {
		g.remains.Sockets = append(g.remains.Sockets, handoff.Observation{Flow: flow(int(id)), State: handoff.Open})
	}
	var actions []handoff.Action
	config := handoff.Config{Self: g.self, Layout: layout, FirstID: handoff.ID(100*g.number() + 10*g.starts)}
	g.node, actions = handoff.Recover(config, g.now, g.remains)
	g.step(g.performAll(actions)...)

	g.step(handoff.Joined{Worker: 1, Port: service.Port(), Capacity: 100})
	for _, id := range ids {
		g.open(int(id))
		if suspended := g.sockets[id]; suspended != nil {
			g.step(*suspended)
		}
	}
	g.step(handoff.Ready{Worker: 1})
}

func (g *gateway) number() int { return int(g.self.Addr.As4()[3]) }

func (g *gateway) open(n int) {
	id := handoff.SocketID(n)
	if _, held := g.sockets[id]; !held {
		g.sockets[id] = nil
	}
	g.step(handoff.Opened{Worker: 1, Socket: id, Flow: flow(n)})
}

func (g *gateway) greet(n int, state handoff.KernelState) {
	g.greeted[flow(n)] = state
	g.step(handoff.Handshake{Flow: flow(n)})
}

func (g *gateway) end(n int) {
	delete(g.sockets, handoff.SocketID(n))
	g.step(handoff.Closed{Worker: 1, Socket: handoff.SocketID(n)})
	g.step(handoff.Observed{Observations: []handoff.Observation{{Flow: flow(n), State: handoff.TimeWait}}})
}

func (g *gateway) publish() {
	_, version := g.node.Holdings()
	g.step(handoff.Published{Version: version})
}

func (g *gateway) move(to *gateway) {
	g.step(handoff.Intend{Moves: []handoff.Move{{Target: to.self}}})
	g.publish()
	g.step(handoff.Start{Request: 1, Buckets: []steering.Bucket{0}})
}

func (s *stage) deliver(m handoff.Message) {
	for _, g := range s.gateways {
		if g.self.Addr == m.To.Addr {
			fmt.Fprintf(&s.out, "deliver %s\n", trace.Describe(m))
			g.step(m)
		}
	}
}

func (g *gateway) step(events ...handoff.Event) {
	for ; len(events) > 0; events = events[1:] {
		events = append(events, g.performAll(g.node.Step(g.now, events[0]))...)
	}
}

func (g *gateway) performAll(actions []handoff.Action) (answers []handoff.Event) {
	for _, action := range actions {
		if _, routine := action.(handoff.Publish); !routine {
			fmt.Fprintf(&g.out, "  gw%d: %s\n", g.number(), trace.Describe(action))
		}
		if answer := g.perform(action); answer != nil {
			answers = append(answers, answer)
		}
	}
	return answers
}

func (g *gateway) perform(action handoff.Action) handoff.Event {
	switch a := action.(type) {
	case handoff.Message:
		g.sent, g.inFlight = append(g.sent, a), append(g.inFlight, a)
	case handoff.Poll:
		if a.Arrived != nil {
			return handoff.Answered{Loan: handoff.Loan{Handoff: a.ID, Worker: a.Worker}}
		}
	case handoff.SetRecord:
		g.remains.Records[a.Slot] = a.Record
	case handoff.SetPhase:
		r := g.remains.Records[a.Slot]
		r.Phase = a.Phase
		set(g.remains.Records, a.Slot, r, a.Phase == steering.Free)
	case handoff.SetBucket:
		g.remains.Buckets[a.Bucket] = a.Route
	case handoff.SetFlow:
		set(g.remains.Flows, a.Flow, a.Route, a.Route == steering.Route{})
	case handoff.KeepEnded:
		g.remains.Ended = append(g.remains.Ended, a.Ended...)
	case handoff.Flush:
		return handoff.Flushed(a)
	case handoff.Look:
		var seen handoff.Observed
		for _, f := range a.Flows {
			if _, held := g.sockets[handoff.SocketID(f.Client.Port())]; held {
				seen.Observations = append(seen.Observations, handoff.Observation{Flow: f, State: handoff.Open})
			} else if state, greeted := g.greeted[f]; greeted {
				seen.Observations = append(seen.Observations, handoff.Observation{Flow: f, State: state, Spent: f == g.spent})
			}
		}
		return seen
	case handoff.Yield:
		return g.suspend(a.Groups, false)
	case handoff.Adopt:
		return g.suspend(a.Groups, true)
	case handoff.Dump:
		return handoff.Dumped{Handoff: a.Handoff, Results: make([]handoff.Result, len(a.Loans))}
	case handoff.Restore:
		restored := handoff.Restored{Handoff: a.Handoff}
		for _, c := range a.Conns {
			restored.Results = append(restored.Results, handoff.Result{Socket: handoff.SocketID(c.Flow.Client.Port())})
		}
		return restored
	case handoff.Resume:
		for _, v := range a.Verdicts {
			g.sockets[v.Socket] = nil
		}
		return handoff.Settled{Handoff: a.Handoff}
	case handoff.Release:
		for _, l := range a.Loans {
			delete(g.sockets, l.Socket)
		}
		return handoff.Settled{Handoff: a.Handoff}
	}
	return nil
}

func (g *gateway) suspend(groups []handoff.Group, adopted bool) (answers handoff.Answers) {
	for _, group := range groups {
		answer := handoff.Answered{Loan: group.Loan}
		if g.stubborn[group.Flow] {
			answer.Declined = reason.Application.Because("not now")
		} else {
			g.sockets[group.Socket] = &handoff.Suspended{Loan: group.Loan, Adopted: adopted}
		}
		answers = append(answers, answer)
	}
	return answers
}

func set[K comparable, V any](m map[K]V, key K, value V, remove bool) {
	if m[key] = value; remove {
		delete(m, key)
	}
}
