package edge

import (
	"strings"

	"github.com/tidewater/relay/proxy/edge/pool"
)

// A Rule is an item of a listener's `routes`. It sends the clients, or the requests, that it matches to backends of its own.
type Rule struct {
	Match
	Passthrough bool // the backend ends the client's TLS
	pool.Settings
}

// A Match is what a rule asks for, in which an empty field matches anything, or what a client has sent.
type Match struct {
	SNI, Host string // a rule's are in lower case, and "*.example.com" is any name beneath that
	Path      string // a rule's matches whole segments from the start
}

// Covers reports whether a rule with m matches.
func (m Match) Covers(sent Match) bool {
	return coversName(m.SNI, sent.SNI) && coversName(m.Host, sent.Host) && coversPath(m.Path, sent.Path)
}

func coversName(pattern, name string) bool {
	name = strings.TrimSuffix(name, ".")
	if suffix, wild := strings.CutPrefix(pattern, "*"); wild {
		return len(name) > len(suffix) && strings.EqualFold(name[len(name)-len(suffix):], suffix)
	}
	return pattern == "" || strings.EqualFold(name, pattern)
}

func coversPath(prefix, path string) bool {
	rest, ok := strings.CutPrefix(path, strings.TrimSuffix(prefix, "/"))
	return prefix == "" || ok && (rest == "" || rest[0] == '/')
}

// AllRules returns the rules in the order in which they are tried. The last is for the route's own backends, if it has any.
func (r Route) AllRules() []Rule {
	if len(r.Backends) == 0 {
		return r.Rules
	}
	return append(r.Rules[:len(r.Rules):len(r.Rules)], Rule{Settings: r.Settings})
}

// A rule is a Rule in use.
type rule struct {
	Rule
	pool *pool.Pool
}

// ruleFor returns the first that matches and is not for TLS that is passed through, or nil.
func (r *route) ruleFor(sent Match) *rule {
	for _, rule := range r.rules {
		if rule.Covers(sent) && !rule.Passthrough {
			return rule
		}
	}
	return nil
}

// poolOf returns the pool of the rule that asks for just this, or nil.
func (r *route) poolOf(m Match) *pool.Pool {
	for _, rule := range r.rules {
		if rule.Match == m {
			return rule.pool
		}
	}
	return nil
}
