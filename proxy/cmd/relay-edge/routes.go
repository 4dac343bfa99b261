package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tidewater/relay/proxy/edge"
)

const routesKey = "routes"

// backendKeys are those of a listener that each of its routes inherits, and may set for itself.
var backendKeys = []string{"balance", "check-interval", "check-http", "proxy-protocol", "backend-tls", "backend-ca", "backend-name", "backend-cert", "backend-key"}

// A rule is the settings of one item of `routes`.
type rule struct {
	match       edge.Match
	passthrough bool
	own         listener // only its origin, its backends and its backendKeys count
}

func (r *rule) keys() *flag.FlagSet {
	flags := flag.NewFlagSet(routesKey, flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.StringVar(&r.match.SNI, "sni", r.match.SNI, "`name`")
	flags.StringVar(&r.match.Host, "host", r.match.Host, "`name`")
	flags.StringVar(&r.match.Path, "path", r.match.Path, "`path`")
	flags.BoolVar(&r.passthrough, "passthrough", r.passthrough, "")
	r.own.keys().VisitAll(func(f *flag.Flag) {
		if f.Name == "backend" || slices.Contains(backendKeys, f.Name) {
			flags.Var(f.Value, f.Name, f.Usage)
		}
	})
	return flags
}

// readRoutes comes after all the listener's other keys, which its routes inherit.
func (f file) readRoutes(l *listener) error {
	l.rules = nil
	for _, item := range l.routeItems {
		r := rule{own: *l}
		r.own.origin, r.own.backends, r.own.noBackendsYet = f.at(item)+": ", nil, false
		if err := f.setAll(r.keys(), item); err != nil {
			return err
		}
		if r.passthrough { // its backend speaks the client's TLS, which the listener's keys do not describe
			r.own.checkHTTP, r.own.backendTLS = "", false
			r.own.backendCA, r.own.backendName, r.own.backendCert, r.own.backendKey = "", "", "", ""
			if err := f.setAll(r.keys(), item); err != nil {
				return err
			}
		}
		l.rules = append(l.rules, r)
	}
	return nil
}

func (f file) noteRoutes(l *listener, key, value *yaml.Node) error {
	if value.Kind != yaml.SequenceNode {
		return fmt.Errorf("%s: %s needs a list, with items such as {path: /ws, backend: 10.0.0.5:8080}", f.at(key), routesKey)
	}
	l.routeItems = itemsOf(value)
	return nil
}

func (l *listener) makeRules(inUse certificates) (rules []edge.Rule, _ error) {
	for i, r := range l.rules {
		made, err := r.make(l, inUse)
		hides := func(e edge.Rule) bool { return e.Covers(made.Match) && (e.SNI != "" || !made.Passthrough) }
		if earlier := slices.IndexFunc(rules, hides); err == nil && earlier >= 0 {
			err = fmt.Errorf("it is never used, since route %d comes first and matches all that it does", earlier+1)
		}
		if err != nil {
			return nil, fmt.Errorf("route %d: %w", i+1, err)
		}
		rules = append(rules, made)
	}
	return rules, nil
}

func (r rule) make(of *listener, inUse certificates) (made edge.Rule, err error) {
	plainName := func(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }
	made.Match = edge.Match{SNI: plainName(r.match.SNI), Host: plainName(r.match.Host), Path: r.match.Path}
	made.Passthrough = r.passthrough
	switch m := made.Match; {
	case m == edge.Match{}:
		return made, errors.New("it needs sni, host or path; the listener's own backend takes what no route matches")
	case len(r.own.backends) == 0 && !r.own.noBackendsYet:
		return made, errors.New("it needs backend")
	case !isNamePattern(m.SNI):
		return made, fmt.Errorf("sni: %q is not a name such as mqtt.example.com or *.example.com", r.match.SNI)
	case !isNamePattern(m.Host) && !isIP(m.Host):
		return made, fmt.Errorf("host: %q is not a name such as chat.example.com or *.example.com, with no port", r.match.Host)
	case m.Path != "" && !isPlainPath(m.Path):
		return made, fmt.Errorf("path: %q is not a plain path such as /ws, which matches all that is beneath it too", m.Path)
	case r.passthrough && m.Host+m.Path != "":
		return made, errors.New("host and path cannot be read through TLS that is passed through; use sni")
	case r.passthrough && r.own.backendTLS:
		return made, errors.New("passthrough gives the backend the client's own TLS, so it cannot have backend-tls")
	case of.http && len(of.certs) == 0 && m.SNI != "":
		return made, errors.New("sni needs cert on a listener with http, whose clients otherwise speak no TLS; use host")
	case !of.http && m.Host+m.Path != "":
		return made, errors.New("host and path need http: true on the listener")
	}
	made.Settings, err = r.own.poolSettings(inUse)
	return made, err
}

func isNamePattern(name string) bool {
	return name == "" || hostName.MatchString(strings.TrimPrefix(name, "*."))
}

func isPlainPath(path string) bool {
	return urlPath.MatchString(path) && !strings.ContainsAny(path, "?*%;") &&
		!strings.Contains(path, "//") && !strings.Contains(path+"/", "/./") && !strings.Contains(path+"/", "/../")
}

func (r rule) String() string {
	var keys []string
	for _, key := range []string{"sni", "host", "path", "passthrough"} {
		if value := r.keys().Lookup(key).Value.String(); value != "" && value != "false" {
			keys = append(keys, key+": "+value)
		}
	}
	return fmt.Sprintf("{%s} -> %s", strings.Join(keys, ", "), &backendList{entries: &r.own.backends})
}
