package admin

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"syscall"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// An inquest has what "relay dead" can learn of a gateway that may have clients. Kernels serve without their daemons,
// so a front that says nothing may be hearing it.
type inquest struct {
	failover.Evidence
	members fleet.Members
	off     []string                     // the gateways that the operator has named
	asked   map[string]*wire.FrontStatus // the fronts that have no report, and answer the command
	answers bool                         // the gateway's kernel does
}

// doubt says why g may not be off.
func (q inquest) doubt(g fleet.Gateway) error {
	hearing, missing := q.Hearing(g.Peer), q.Missing(g.Peer)
	var unsure []string // what they know of the fleet is old, so they may not be asking it at all
	for _, name := range q.Absent() {
		if s := q.asked[name]; slices.Contains(s.GetUnheardNames(), g.Name) {
			missing = append(missing, name)
		} else if s != nil {
			unsure = append(unsure, name)
		}
	}
	mute := slices.DeleteFunc(q.Absent(), q.isOff)
	switch {
	case len(hearing) > 0:
		return fmt.Errorf("%s can still hear it, so its host is not off", Abridge(hearing))
	case len(missing) == 0 && len(unsure) > 0:
		return fmt.Errorf("%s has lost the store, and has not missed it; give some front the store", Subject(unsure))
	case q.answers && (len(q.Absent()) > 0 || len(missing) == 0):
		return errors.New("its host answers, and not every front is there to say that it serves nobody; start its agent, or power it off")
	case len(missing) == 0 && len(mute) > 0:
		return fmt.Errorf("no front can say that it is silent; start the daemon of one (%s), or if each is a gateway that is off, name those too", Abridge(mute))
	}
	return nil
}

// isOff reports whether the operator's word, or an earlier death, covers a front too.
func (q inquest) isOff(front string) bool {
	f, _ := q.members.FrontNamed(front)
	g, known := q.members.At(f.Addr)
	return known && (g.Life == fleet.Dead || slices.Contains(q.off, g.Name))
}

func (c *Client) askAbsent(ctx context.Context, m fleet.Members, e failover.Evidence) map[string]*wire.FrontStatus {
	absent := e.Absent()
	answers, asked := make([]*wire.FrontStatus, len(absent)), map[string]*wire.FrontStatus{}
	_ = each(absent, len(absent)+1, func(i int, name string) error {
		f, _ := m.FrontNamed(name)
		answers[i], _ = c.AskFront(ctx, f) // or it says nothing
		return nil
	})
	for i, name := range absent {
		asked[name] = answers[i]
	}
	return asked
}

// kernelAnswers needs no agent there, for a host that refuses a connection is on.
func (c *Client) kernelAnswers(ctx context.Context, host netip.Addr) bool {
	err := c.knock(ctx, netip.AddrPortFrom(host, wire.Port).String())
	return err == nil || errors.Is(err, syscall.ECONNREFUSED)
}
