package doctor

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

type peer struct {
	name string
	role Role
	addr netip.Addr
}

// peers returns the nodes that should be up. A drained gateway may be off on purpose.
func (e *exam) peers() (peers []peer) {
	for _, g := range e.members.Gateways {
		if g.Life == fleet.Alive && g.Mode != fleet.Drained && g.Incarnation != fleet.NeverBooted || g.Addr == e.Addr {
			peers = append(peers, peer{g.Name, Gateway, g.Addr})
		}
	}
	for _, f := range e.members.Fronts {
		if f.Mode != fleet.Drained || f.Addr == e.Addr {
			peers = append(peers, peer{f.Name, Front, f.Addr})
		}
	}
	return peers
}

func (e *exam) isSelf(p peer) bool { return p.addr == e.Addr && p.role == e.Role }

// A reply is what a peer's daemon said.
type reply struct {
	peer
	err     error
	gateway *wire.GatewayStatus // nil for a front
	// Its clock is ahead of this host's by offset, give or take doubt.
	offset, doubt time.Duration
	timed         bool
}

// callPeers tries every daemon, though a firewall may rightly keep this role from some.
func (e *exam) callPeers() []reply {
	pools := map[Role]*wire.Pool{Gateway: wire.NewPool(e.id, nil), Front: wire.NewFrontPool(e.id, nil)}
	defer pools[Gateway].Close()
	defer pools[Front].Close()
	peers := e.peers()
	replies := make([]reply, len(peers))
	var calling errgroup.Group
	calling.SetLimit(128)
	for i, p := range peers {
		calling.Go(func() error {
			if replies[i] = e.call(pools[p.role], p); replies[i].err == nil {
				replies[i] = e.call(pools[p.role], p) // with no handshake to blur its timing
			}
			return nil
		})
	}
	_ = calling.Wait()
	return replies
}

func (e *exam) call(pool *wire.Pool, p peer) reply {
	ctx, cancel := context.WithTimeout(e.ctx, patience)
	defer cancel()
	r, begun := reply{peer: p}, time.Now()
	var clock int64
	if p.role == Front {
		s, err := pool.FrontStatus(ctx, p.addr)
		clock, r.err = s.GetClockNs(), err
	} else {
		s, err := pool.Status(ctx, p.addr)
		clock, r.gateway, r.err = s.GetClockNs(), s, err
	}
	r.doubt = time.Since(begun) / 2
	r.offset, r.timed = time.Unix(0, clock).Sub(begun.Add(r.doubt)), clock != 0
	return r
}

func (e *exam) checkPeers() Finding {
	called, port := Gateway, wire.Port
	if e.Role == Front {
		called, port = Front, wire.FrontPort
	}
	count, silence := e.answersOf(called)
	if silence != "" {
		return fail(silence, letThrough(port))
	}
	if e.Role == Gateway && len(e.members.Gateways) > placement.PlanningAgents {
		if _, silence := e.answersOf(Front); silence != "" {
			return warn(silence+"; in a fleet this large the fronts plan failovers, which take longer without them", letThrough(wire.FrontPort))
		}
	}
	return ok("%d %ss answer on TCP %d", count, called, port)
}

// answersOf returns how many other daemons of a role were called, and says which of them did not answer, if any.
func (e *exam) answersOf(called Role) (count int, silence string) {
	var silent []peer
	var first error
	for _, r := range e.replies {
		if r.role != called || e.isSelf(r.peer) {
			continue
		}
		if count++; r.err != nil {
			if silent = append(silent, r.peer); first == nil {
				first = r.err
			}
		}
	}
	if len(silent) == 0 {
		return count, ""
	}
	return count, fmt.Sprintf("no answer from %s (%s)", names(silent), status.Convert(first).Message())
}

func letThrough(port int) string {
	return fmt.Sprintf("let TCP %d through from here, and run the doctor there", port)
}

func (e *exam) checkLease() Finding {
	i := slices.IndexFunc(e.replies, func(r reply) bool { return e.isSelf(r.peer) && r.err == nil })
	switch {
	case i < 0:
		return skip("this gateway's agent does not answer, or has not joined")
	case !e.replies[i].gateway.GetLeased():
		return fail("the gate has no lease, so it sends nothing", "let UDP 7401 through between this gateway and the fronts, both ways, and run the doctor on a front")
	}
	return ok("the gate has one")
}

func (e *exam) checkServers() Finding {
	var own *wire.GatewayStatus
	ports := admin.FleetPorts{}
	for _, r := range e.replies {
		if ports.Add(r.name, r.gateway); e.isSelf(r.peer) {
			own = r.gateway
		}
	}
	if len(own.GetPorts()) == 0 {
		return skip("this gateway's agent does not answer, or knows of no server yet")
	} else if unserved := ports.Unserved(own); len(unserved) > 0 {
		return fail(strings.Join(unserved, "; "), "start or resume that server, or mend its path to its backends; until then this gateway is given no buckets")
	}
	return ok("it can serve %d ports", len(own.GetPorts()))
}

// names lists the first few.
func names(peers []peer) string {
	var list []string
	for _, p := range peers {
		if !slices.Contains(list, p.name) { // a host may be both a gateway and a front
			list = append(list, p.name)
		}
	}
	return admin.Abridge(list)
}
