package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge"
)

// unnoticed is too short for a gateway to get successors.
const unnoticed = 2 * time.Second

// darken takes a gateway off the network, and notes which sockets it has then. That
// is the only way to know of one that had been committed to it and had yet to send.
func (r *run) darken(ctx context.Context, f fault, g lab.NodeStatus, how strike) (*death, mend, error) {
	d := &death{cause: f.name, gateway: g.Name, addr: g.Addrs[0], wholeHost: true, from: time.Now()}
	d.proven = d.from.Add(r.Fleet.Grace)
	undo, err := how(ctx, r, f, g)
	if err != nil {
		return d, undo, err
	}
	d.struck = time.Now()
	found, err := r.survey(g)
	d.had, d.owned, d.incarnation = found.Sockets, found.Owns, found.Incarnation
	return d, undo, err
}

// hide is a fault that keeps a gateway from being heard. It is a death only if
// it outlasts the grace period, and the fleet does declare the gateway dead.
func hide(how strike) strike {
	return func(ctx context.Context, r *run, f fault, g lab.NodeStatus) (mend, error) {
		d, undo, err := r.darken(ctx, f, g, how)
		if f.time > unnoticed {
			sleep(ctx, time.Second) // by then a source has found its target gone
			r.surveyOthers(d)
		}
		return func() error {
			if err := undo(); err != nil || time.Since(d.from) < unnoticed {
				return err
			}
			return r.awaitReturn(ctx, d, g)
		}, err
	}
}

// bury freezes a gateway until the fleet has declared it dead. So it wakes with connections that have been reset.
func bury(ctx context.Context, r *run, f fault, g lab.NodeStatus) (mend, error) {
	d, thaw, err := r.darken(ctx, f, g, freeze)
	if err != nil {
		return nil, err
	}
	sleep(ctx, time.Second) // by then a source has found its target gone
	r.surveyOthers(d)
	return func() error {
		r.require(retry(ctx, longestBout, func(ctx context.Context) error { return r.isDead(ctx, g.Name) }), judge.FailStatic, "a frozen gateway was never declared dead")
		if err := errors.Join(thaw(), r.awaitReturn(ctx, d, g)); err != nil {
			return err
		}
		if d.until.IsZero() && d.incarnation != 0 {
			r.require(errors.New(g.Name), judge.OneSender, "a gateway came back from death as if it had never died")
		}
		return nil
	}, nil
}

func (r *run) isDead(ctx context.Context, name string) error {
	sleep(ctx, 500*time.Millisecond)
	gateways, err := r.fleet.Gateways(ctx)
	for _, g := range gateways {
		if g.Name == name && (strings.Contains(g.Trouble, "was declared dead") || g.State == "down" && g.Trouble == "" && r.frontsSayDead(name)) {
			return nil
		} else if g.Name == name {
			err = errors.Join(err, errors.New(name+": "+g.Trouble))
		}
	}
	return cmp.Or(err, errors.New(name+" is not listed"))
}

// frontsSayDead reports whether a front has logged the death of a gateway's latest incarnation.
// It is for a drained one, of whose death "relay status" says nothing.
func (r *run) frontsSayDead(name string) bool {
	logOf := func(node, daemon string) []byte {
		text, _ := os.ReadFile(filepath.Join(r.lab.Dir, "nodes", node, "log", daemon+".log")) // none shows no death
		return text
	}
	starts := started.FindAllSubmatch(logOf(name, "agent"), -1)
	if len(starts) == 0 {
		return false
	}
	line := fmt.Appendf(nil, "a gateway is dead, so its clients will be reset\" gateway=%s incarnation=%s\n", name, starts[len(starts)-1][1])
	return slices.ContainsFunc(r.lab.Role(front), func(f lab.NodeStatus) bool { return bytes.Contains(logOf(f.Name, "front"), line) })
}

var started = regexp.MustCompile(`msg=starting incarnation=(\d+)`)

// flap hides a gateway again just as it is returning.
func flap(ctx context.Context, r *run, f fault, g lab.NodeStatus) (mend, error) {
	if err := r.cut(ctx, g.Name); err != nil {
		return nil, err
	}
	sleep(ctx, r.Fleet.Grace-3*unnoticed/2-f.time) // so that the two together are within the grace period
	if err := r.heal(ctx, g.Name); err != nil {
		return nil, err
	}
	sleep(ctx, time.Duration(f.variant)*20*time.Millisecond)
	return hide(cutOff)(ctx, r, f, g)
}

func (r *run) awaitReturn(ctx context.Context, d *death, g lab.NodeStatus) error {
	healed := time.Now()
	r.require(retry(ctx, longestBout, func(ctx context.Context) error { return r.isUp(ctx, g.Name) }), judge.FailStatic, "a gateway never came back")
	found, err := r.survey(g)
	if err != nil || found.Incarnation == d.incarnation || d.incarnation == 0 {
		return err
	}
	if healed.Before(d.proven) {
		r.require(fmt.Errorf("%s was away for %v from %s", g.Name, healed.Sub(d.from), clock(d.from)), judge.FailStatic, "a gateway was declared dead within the grace period")
		return nil
	}
	d.until = time.Now()
	r.recordDeath(d)
	return nil
}

func (r *run) isUp(ctx context.Context, name string) error {
	gateways, err := r.fleet.Gateways(ctx)
	for _, g := range gateways {
		if g.Name == name && g.State != "down" {
			return nil
		}
	}
	return errors.Join(err, errors.New(name+" is down"))
}
