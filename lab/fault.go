package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/machine"
)

func (l *Lab) readyTimeout() time.Duration { return cmp.Or(l.options.ReadyTimeout, 20*time.Second) }

// ErrNotReady means that a restart was carried out, but that what it started
// is still waiting for something, most likely the store. It keeps trying.
var ErrNotReady = errors.New("started, but not ready")

// A fault is one request to break or mend a node.
type fault struct {
	*Lab
	node node

	// What the action's argument said.
	role    Role // whose daemon is meant
	peers   []fabric.Port
	traffic fabric.Traffic
	offset  time.Duration

	// What to wait for once the node is unlocked.
	starting []startup
	retiring []machine.Process
	ended    []machine.Process
}

type action struct {
	apply      func(*fault, context.Context) error
	roles      []Role // to which it applies; nil for all
	argument   argument
	needsPower bool
}

// An argument is what an action takes after its node.
type argument int

const (
	noArgument argument = iota
	aPeer
	allButSome // nodes, with commas between them
	aRole
	someTraffic
	anOffset
)

var (
	withWorkers = []Role{Gateway}
	withDaemon  = []Role{Gateway, Front, Store}
)

var actions = map[string]action{
	"kill":            {apply: (*fault).kill},
	"restart":         {apply: (*fault).restart},
	"restart-wiped":   {apply: (*fault).restartWiped},
	"kill-agent":      {apply: (*fault).killAgent, argument: aRole, roles: withDaemon, needsPower: true},
	"restart-agent":   {apply: (*fault).restartAgent, argument: aRole, roles: withDaemon, needsPower: true},
	"kill-worker":     {apply: (*fault).killWorker, roles: withWorkers, needsPower: true},
	"restart-workers": {apply: (*fault).restartWorkers, roles: withWorkers, needsPower: true},
	"pause":           {apply: (*fault).pause, needsPower: true},
	"resume":          {apply: (*fault).resume, needsPower: true},
	"freeze":          {apply: (*fault).freeze, needsPower: true},
	"thaw":            {apply: (*fault).thaw, needsPower: true},
	"cut":             {apply: (*fault).cut, argument: aPeer},
	"heal":            {apply: (*fault).heal, argument: aPeer},
	"heal-except":     {apply: (*fault).heal, argument: allButSome},
	"unplug":          {apply: (*fault).unplug, needsPower: true},
	"plug":            {apply: (*fault).plug, needsPower: true},
	"filter":          {apply: (*fault).filter, argument: someTraffic},
	"unfilter":        {apply: (*fault).unfilter},
	"expire-cert":     {apply: (*fault).expireCertificate, roles: withDaemon},
	"renew-cert":      {apply: (*fault).renewCertificate, roles: withDaemon},
	"clock-ahead":     {apply: (*fault).setClockAhead, argument: anOffset, roles: withDaemon, needsPower: true},
	"clock-behind":    {apply: (*fault).setClockBehind, argument: anOffset, roles: withDaemon, needsPower: true},
	"clock-right":     {apply: (*fault).setClockAhead, roles: withDaemon, needsPower: true},
}

// CheckFault reports whether Fault could take action and its argument, on any lab.
func CheckFault(name, arg string) error {
	a, ok := actions[name]
	if !ok {
		return invalid("unknown action %q: choose from %s", name, strings.Join(slices.Sorted(maps.Keys(actions)), ", "))
	}
	switch a.argument {
	case noArgument:
		if arg != "" {
			return invalid("%s takes only a node", name)
		}
	case someTraffic:
		if err := fabric.Traffic(arg).Check(); err != nil {
			return invalidError{err}
		}
	case anOffset:
		if _, err := time.ParseDuration(arg); err != nil {
			return invalid("%s takes a node and a time, such as 1h", name)
		}
	}
	return nil
}

// Fault applies one of the actions in docs/lab/lab.md to a node. For cut and heal,
// an empty argument means every node. The restarts return when the node is ready,
// or with [ErrNotReady]. "restart --wipe" is the action "restart-wiped".
func (l *Lab) Fault(ctx context.Context, name, nodeName, arg string) error {
	if err := CheckFault(name, arg); err != nil {
		return err
	}
	a := actions[name]
	f, err := l.newFault(nodeName, a.argument, arg)
	if err != nil {
		return err
	}
	if a.roles != nil && !slices.Contains(a.roles, f.node.role) {
		return invalid("%s does not apply to a %s", name, f.node.role)
	}
	err = l.withNode(ctx, f.node, func() error {
		if a.needsPower && !f.node.machine.Running() {
			return machine.ErrOff
		}
		return a.apply(f, ctx)
	})
	if err == nil {
		err = f.settle(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", name, nodeName, err)
	}
	return nil
}

func (l *Lab) newFault(nodeName string, takes argument, arg string) (*fault, error) {
	n, err := l.node(nodeName)
	if err != nil {
		return nil, err
	}
	f := &fault{Lab: l, node: n}
	switch {
	case takes == aRole:
		if f.role = cmp.Or(arg, n.role); !n.plays(f.role) {
			return nil, invalid("%s is not a %s", nodeName, arg)
		}
	case takes == someTraffic:
		f.traffic = fabric.Traffic(arg)
	case takes == anOffset:
		f.offset, _ = time.ParseDuration(arg) // it has been checked
	case arg == nodeName:
		return nil, invalid("%s cannot be its own peer", arg)
	case arg == "" || takes == allButSome:
		f.peers = []fabric.Port{fabric.RouterItself}
		for _, other := range append(slices.Clone(l.nodes), l.backbone) {
			if other.name != nodeName && !slices.Contains(strings.Split(arg, ","), other.name) {
				f.peers = append(f.peers, other.port)
			}
		}
	default:
		other, err := l.node(arg)
		if err != nil {
			return nil, err
		}
		f.peers = []fabric.Port{other.port}
	}
	return f, nil
}

func (f *fault) settle(ctx context.Context) error {
	defer machine.AwaitReaped(f.ended...)
	if len(f.retiring) > 0 {
		return machine.End(unix.SIGTERM, retireTimeout, f.retiring...)
	}
	if len(f.starting) == 0 {
		return nil
	}
	wait, cancel := context.WithTimeoutCause(ctx, f.readyTimeout(), fmt.Errorf("%w after %v", ErrNotReady, f.readyTimeout()))
	defer cancel()
	return awaitAll(wait, f.starting)
}
