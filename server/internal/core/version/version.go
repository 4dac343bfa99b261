// Package version says which build this is, and which versions it speaks of
// everything that two builds share. docs/guides/upgrading.md says when each must rise.
package version

import (
	"fmt"
	"runtime/debug"
)

// What this build speaks.
var (
	// Wire is all that passes between nodes: calls, snapshots, the tunnel and the signals.
	// Later versions only add to 1. A fleet that is at one of them keeps out the builds that lack those additions.
	Wire = Span{Of: "the wire protocol", Oldest: 1, Newest: 5}
	// Records are the keys and values in the store.
	Records = Span{Of: "the store's records", Oldest: 1, Newest: 1}
	// Worker is the protocol between an agent and its workers.
	Worker = Span{Of: "the worker protocol", Oldest: 1, Newest: 1}
)

// WireWithEgress is the first version with egress addresses, and with groups of sockets.
const WireWithEgress = 3

// WireWithStreams is the first in which a handoff's messages go on streams of their own. This build has no other way.
const WireWithStreams = 4

// WireWithRoles is the first version in which a certificate must have a role, and the key of the signals can change.
const WireWithRoles = 4

// WireWithRelief is the first in which a front listens for the probes of one that is leaving.
const WireWithRelief = 4

// WireWithSeals is the first in which a new key also seals the tunnel.
const WireWithSeals = 5

// WireWithInPlace is the first whose every agent knows of sockets that have left without a descriptor.
const WireWithInPlace = 5

// Maps is the shape and meaning of all that a daemon pins, its memo included.
const Maps = 2

// release is the latest in CHANGELOG.md. A package's build has the linker set it to the package's version.
var release = "0.3.0"

// Build names this build: its release, and then its commit if Go recorded one.
func Build() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.7s", release, s.Value)
			}
		}
	}
	return release
}

// A Span is the versions of one thing that a build speaks.
type Span struct {
	Of     string `json:"-"`
	Oldest uint32 `json:"oldest"`
	Newest uint32 `json:"newest"`
}

// Only returns the span of one version.
func Only(v uint32) Span { return Span{Oldest: v, Newest: v} }

func (s Span) String() string {
	if s.Oldest == s.Newest {
		return fmt.Sprint("version ", s.Newest)
	}
	return fmt.Sprintf("versions %d to %d", s.Oldest, s.Newest)
}

// Meet returns a [Mismatch] unless who, which speaks theirs, has a version in common with s.
func (s Span) Meet(who string, theirs Span) error {
	if theirs.Newest < s.Oldest || theirs.Oldest > s.Newest {
		return Mismatch{who, theirs, s}
	}
	return nil
}

// A Mismatch is a refusal that no retry will mend.
type Mismatch struct {
	who          string
	theirs, ours Span
}

func (m Mismatch) Error() string {
	remedy := "upgrade Relay here first"
	if m.theirs.Newest < m.ours.Oldest {
		remedy = fmt.Sprintf("go back to a build that speaks both, until %s is upgraded", m.who)
	}
	return fmt.Sprintf("%s has %v of %s, and relay %s speaks %v: %s", m.who, m.theirs, m.ours.Of, Build(), m.ours, remedy)
}
