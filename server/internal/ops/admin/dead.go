package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// deadPatience outlasts the time that the fleet takes to miss a host that has just been turned off.
const deadPatience = 15 * time.Second

// DeclareDead takes the operator's word that some gateways' hosts are off, but for those of which the fleet knows better.
func (c *Client) DeclareDead(ctx context.Context, names ...string) error {
	if _, err := c.find(ctx, names[0], names...); err != nil {
		return err
	}
	return Each(names, func(_ int, name string) error {
		if err := insist(ctx, deadPatience, func(ctx context.Context) error { return c.tryDead(ctx, name, names) }); err != nil {
			return fmt.Errorf("%s was not declared dead: %w", name, err)
		}
		return nil
	})
}

func (c *Client) tryDead(ctx context.Context, name string, off []string) error {
	g, err := c.find(ctx, name)
	if err != nil || g.Life == fleet.Dead {
		return err
	} else if g.Incarnation == fleet.NeverBooted {
		return refusal{errors.New("it has never booted")}
	}
	answers := make(chan bool, 1)
	go func() { answers <- c.kernelAnswers(ctx, g.Addr) }()
	if _, err := c.askOnce(ctx, g); err == nil {
		return refusal{errors.New("its agent answers, so its host is not off")}
	}
	e, err := c.store.Evidence(ctx, g)
	if err != nil {
		return err
	}
	if slices.Contains(e.Present, name) {
		return errors.New("its agent is in touch with the store, or its clients are being served, so its host is not off")
	}
	// The fronts are slow to report a drained gateway, which has no clients to lose.
	if g.Life == fleet.Alive && (g.Mode != fleet.Drained || g.Incarnation == fleet.Missing) {
		m, err := c.store.Members(ctx)
		if err != nil {
			return err
		}
		if err := (inquest{e, m, off, c.askAbsent(ctx, m, e), <-answers}).doubt(g); err != nil {
			return err
		}
	}
	return c.store.DeclareDead(ctx, g)
}

func whyDown(g fleet.Gateway) string {
	switch {
	case g.Mode == fleet.Drained:
		return "" // it is off on purpose
	case g.Life == fleet.Dead:
		return "it was declared dead, and its clients are reset; it rejoins when its host is back"
	case g.Life == fleet.Dying:
		return "its grace period is over, and it is dead once every front confirms that its lease is too"
	}
	return fmt.Sprintf("no front hears it, so its clients wait and others take its new ones; if its host is off, run 'relay dead %s'", g.Name)
}

// noteNoSuccessor takes the status of each member.
func noteNoSuccessor(all []GatewayStatus, m fleet.Members) {
	if slices.ContainsFunc(m.Gateways, func(g fleet.Gateway) bool { return !g.Down() && g.Mode != fleet.Drained }) {
		return
	}
	for i, g := range m.Gateways {
		if g.Life == fleet.Dead && g.Mode != fleet.Drained {
			all[i].Trouble = "it was declared dead, and no gateway is left for new clients; undrain or start one"
		}
	}
}

// problems says why gateways that are down are not being declared dead, and what else holds the whole fleet up.
func (c *Client) problems(ctx context.Context, m fleet.Members) (problems []string, err error) {
	down := slices.DeleteFunc(slices.Clone(m.Gateways), func(g fleet.Gateway) bool {
		return !g.Down() || g.Life == fleet.Dead || g.SurelyDrained()
	})
	e, err := c.store.Evidence(ctx, down...)
	if err != nil {
		return nil, err
	}
	if missing := m.Missing(); len(missing) > 0 {
		problems = append(problems, fmt.Sprintf("The store lost its contents, and drains and failover are waiting for %s to put theirs back. "+
			"Start those agents, or run 'relay dead' for each host that is off.", Abridge(missing)))
	}
	if pace := failover.PaceOf(m, fleet.Gateway.Down); pace == failover.Slow {
		problems = append(problems, fmt.Sprintf("%d gateways are unheard at once, so each has three grace periods. "+
			"Check the network, or run 'relay dead' for each host that is off.", len(down)))
	} else if pace == failover.Stopped {
		problems = append(problems, fmt.Sprintf("%d gateways are unheard at once, so none is declared dead by a timer. "+
			"Check the network, or run 'relay dead' for each host that is off.", len(down)))
	}
	if absent := e.Unready(); len(absent) > 0 && len(down) > 0 {
		problems = append(problems, fmt.Sprintf("A death may have to wait, since %s cannot confirm it unless another front reaches its kernel. "+
			"Give each front its daemon and the store, or drain it; or run 'relay dead'.", Abridge(absent)))
	}
	for _, g := range down {
		if present := slices.Contains(e.Present, g.Name); g.Life == fleet.Alive && (present || slices.Contains(e.Hearsay, g.Name)) {
			problem := fmt.Sprintf("%s reaches the store or its clients, but no front. Let UDP 7401 through between them, both ways.", g.Name)
			if !present {
				problem += " Anybody can forge the only sign of that, so it gets just one more grace period. If its host is off, run 'relay dead'."
			}
			problems = append(problems, problem)
		}
	}
	return problems, nil
}
