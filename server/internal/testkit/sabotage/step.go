// Package sabotage makes daemons fail in chosen ways, for tests: it stops an
// agent at a named point of the protocol, and plants bugs for the checkers to
// catch. Only a binary built with the tag "sabotage" links it.
package sabotage

import (
	"reflect"
	"strings"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Step names a kind of [handoff.Action].
type Step string

// A Point is a moment in a step, such as "after-commit".
type Point string

// Before is the moment at which nothing of s is done.
func (s Step) Before() Point { return Point("before-" + s) }

// Amid is the moment at which s is done for half of its sockets.
func (s Step) Amid() Point { return Point("amid-" + s) }

// After is the moment at which s is done, and its message, if any, delivered.
func (s Step) After() Point { return Point("after-" + s) }

var (
	phaseSteps = map[steering.Phase]Step{
		steering.Frozen: "fence", steering.Committed: "commit", steering.Aborted: "abort",
		steering.Active: "activate", steering.Free: "free",
	}
	routeVerbs = map[steering.RouteKind]Step{
		steering.Unknown: "unroute", steering.Local: "keep", steering.Forward: "forward",
		steering.InHandoff: "hold",
	}
)

// StepOf names an action.
func StepOf(action handoff.Action) Step {
	switch a := action.(type) {
	case handoff.SetRecord:
		return "record"
	case handoff.KeepEnded:
		return "keep-ended"
	case handoff.SetPhase:
		return phaseSteps[a.Phase]
	case handoff.SetBucket:
		return routeVerbs[a.Route.Kind] + "-bucket"
	case handoff.SetFlow:
		return routeVerbs[a.Route.Kind] + "-flow"
	case handoff.Message:
		if d, ok := a.Body.(handoff.Decision); ok && d.Commit {
			return "announce-commit"
		} else if ok {
			return "announce-abort"
		}
		return typeName(a.Body)
	}
	return typeName(action)
}

func typeName(v any) Step { return Step(strings.ToLower(reflect.TypeOf(v).Name())) }

// Halve splits an action that the agent's loop performs in one go, so that it can stop amid it. It returns nil for any other.
func Halve(action handoff.Action) (first, rest handoff.Action) {
	switch a := action.(type) {
	case handoff.Yield:
		half := (len(a.Groups) + 1) / 2
		return handoff.Yield{Handoff: a.Handoff, Urgency: a.Urgency, Groups: a.Groups[:half]},
			handoff.Yield{Handoff: a.Handoff, Urgency: a.Urgency, Groups: a.Groups[half:]}
	case handoff.Adopt:
		half := (len(a.Groups) + 1) / 2
		return handoff.Adopt{Handoff: a.Handoff, Groups: a.Groups[:half]}, handoff.Adopt{Handoff: a.Handoff, Groups: a.Groups[half:]}
	}
	return nil, nil
}
