package admin_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func TestOnlyAHostThatMustGoDownDrainsOnAfterClientsWereCutOff(t *testing.T) {
	for name, staysUp := range map[string]bool{"a removal": true, "a shutdown": false} {
		t.Run(name, func(t *testing.T) {
			f, c := startIdle(t)
			g := f.Gateways[0]
			g.Connect(1000)
			g.Worker().Follow(agenttest.Policy{Closes: 1000})
			err := c.DrainForShutdown(t.Context(), admin.Shutdown{
				Addrs: gw1, StaysUp: staysUp, Serving: func() {}, Watch: ignore, Again: func(error) {},
				HasClients: func([]netip.Addr) bool { return true }, // so a shutdown tries again, and finds it empty
			})
			if left := len(g.Connections()); !reason.CutOff.In(err) || (left > 0) != staysUp {
				t.Errorf("it left %d connections, and ended with: %v", left, err)
			}
		})
	}
}

func TestABootRepeatsNoMoveThatCutClientsOff(t *testing.T) {
	f, c := startIdle(t)
	shutDown(t, c, func() {})
	full := f.Gateways[1]
	full.Connect(1000)
	full.Worker().Follow(agenttest.Policy{Closes: 1000})
	var last admin.Progress
	boot := func() error {
		_, err := c.UndoShutdown(t.Context(), gw1, nil, func(p admin.Progress) { last = p })
		return err
	}
	if err := boot(); !reason.CutOff.In(err) {
		t.Fatalf("the first try ended with: %v", err)
	}
	spared := len(full.Connections())
	if err := boot(); err != nil || len(full.Connections()) != spared || !strings.Contains(strings.Join(last.PassedOver, " "), "closed connections") {
		t.Fatalf("the second left %d of %d, and ended with %+v: %v", len(full.Connections()), spared, last, err)
	}

	full.Worker().Follow(agenttest.Policy{})
	check(t, c.Move(t.Context(), "gw2", "", 10, ignore))
	if check(t, boot()); last.Moved == 0 {
		t.Errorf("after an operator's move, a boot ended with %+v", last)
	}
}

func TestARebalanceStartsNoMoreSourcesOnceClientsAreCutOff(t *testing.T) {
	t.Parallel()
	const sources, each = 8, 180
	f := agenttest.StartUnhurried(t, 1+sources)
	for _, g := range f.Gateways[1:] {
		g.Connect(each)
	}
	f.Gateways[0].Worker().Follow(agenttest.Policy{Ends: true})
	if err := f.Admin().Rebalance(t.Context(), ignore); !reason.CutOff.In(err) {
		t.Fatalf("it ended with: %v", err)
	}
	gave := 0
	for _, g := range f.Gateways[1:] {
		if len(g.Connections()) < each {
			gave++
		}
	}
	if gave > 4 { // so many give at once
		t.Errorf("%d of %d sources have lost clients", gave, sources)
	}
}
