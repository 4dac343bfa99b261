package main

import (
	"errors"
	"flag"
	"fmt"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tidewater/relay/proxy/edge/pool"
)

const listenersKey = "listeners"

// readFile puts the top of the file beneath the flags, and each of its listeners above both.
func (s *settings) readFile(args []string) error {
	f := file(s.config)
	top, err := f.parse()
	if err != nil {
		return err
	}
	var listeners []*yaml.Node
	keys := s.keys()
	err = f.eachKey(top, func(key, value *yaml.Node) error {
		switch {
		case key.Value == listenersKey && value.Kind != yaml.SequenceNode:
			return fmt.Errorf("%s: %s needs a list, each of whose items begins '- listen: ADDRESS'", f.at(key), listenersKey)
		case key.Value == listenersKey:
			listeners = itemsOf(value)
		case key.Value == routesKey:
			return f.noteRoutes(&s.common, key, value)
		case strings.HasPrefix(key.Value, "x-"), keys.Lookup(key.Value) == nil && value.Anchor != "" && isAliased(value, top):
			// It is there only to be referred to.
		default:
			return f.set(keys, key, value, listenersKey, routesKey)
		}
		return nil
	})
	if err = errors.Join(err, s.parseFlags(args)); err != nil {
		return err
	}
	s.common.origin = s.config + ": "
	for _, item := range listeners {
		l := s.common
		l.origin = f.at(item) + ": "
		if err := f.readListener(&l, item); err != nil {
			return err
		}
		s.listeners = append(s.listeners, l)
	}
	return f.readRoutes(&s.common)
}

func (f file) readListener(l *listener, item *yaml.Node) error {
	keys := l.keys()
	err := f.eachKey(item, func(key, value *yaml.Node) error {
		if key.Value == routesKey {
			return f.noteRoutes(l, key, value)
		}
		return f.set(keys, key, value, routesKey)
	})
	if err != nil {
		return err
	}
	return f.readRoutes(l)
}

func isAliased(n, within *yaml.Node) bool {
	for _, child := range within.Content {
		if child.Alias == n || isAliased(n, child) {
			return true
		}
	}
	return false
}

func (f file) setAll(keys *flag.FlagSet, mapping *yaml.Node) error {
	return f.eachKey(mapping, func(key, value *yaml.Node) error { return f.set(keys, key, value) })
}

// set gives a value to the flag that key names. If there is none, the error lists them, after the other keys that are known.
func (f file) set(keys *flag.FlagSet, key, value *yaml.Node, known ...string) error {
	setting := keys.Lookup(key.Value)
	if setting == nil {
		keys.VisitAll(func(f *flag.Flag) { known = append(known, f.Name) })
		return fmt.Errorf("%s: unknown key %q; the keys here are %s", f.at(key), key.Value, strings.Join(known, ", "))
	}
	items := []*yaml.Node{value}
	if l, isList := setting.Value.(clearable); isList {
		l.clear()
		items = itemsOf(value)
	}
	for _, item := range items {
		if err := f.setItem(setting, key, item); err != nil {
			return err
		}
	}
	return nil
}

func (f file) setItem(setting *flag.Flag, key, item *yaml.Node) error {
	if backends, ok := setting.Value.(*backendList); ok && item.Kind == yaml.MappingNode {
		entry := pool.Entry{Weight: 1}
		if err := f.setAll(entryKeys(&entry), item); err != nil {
			return err
		} else if entry.Address == "" {
			return fmt.Errorf(`%s: a backend needs addr, as in {addr: "10.0.0.5:8080", weight: 2}`, f.at(item))
		}
		backends.add(entry)
		return nil
	}
	if item.Kind != yaml.ScalarNode || isNull(item) {
		return fmt.Errorf("%s: %s needs %s", f.at(key), key.Value, wanted(setting))
	}
	text := strings.TrimSpace(item.Value)
	if yes := false; isSwitch(setting) && item.Decode(&yes) == nil { // which knows yes, no, on and off
		text = strconv.FormatBool(yes)
	}
	if setting.Value.Set(text) != nil {
		return fmt.Errorf("%s: %s needs %s, not %q", f.at(key), key.Value, wanted(setting), text)
	}
	return nil
}

func isSwitch(setting *flag.Flag) bool {
	kind, _ := flag.UnquoteUsage(setting)
	return kind == ""
}

func wanted(setting *flag.Flag) string {
	kind, _ := flag.UnquoteUsage(setting)
	switch _, isList := setting.Value.(clearable); {
	case isList:
		return "one or more " + kind
	case kind == "":
		return "true or false"
	case kind == "duration":
		return "a time with its unit, such as 5s"
	case kind == "policy":
		return "source, round-robin or least-connections"
	}
	return "one " + kind
}
