package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"

	"go.yaml.in/yaml/v3"
)

const listenersKey = "listeners"

// A file is the path of a file of settings.
type file string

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
		if key.Value != listenersKey {
			return f.set(keys, key, value, listenersKey)
		} else if listeners = value.Content; value.Kind != yaml.SequenceNode {
			return fmt.Errorf("%s: %s needs a list, each of whose items begins '- listen: ADDRESS'", f.at(key), listenersKey)
		}
		return nil
	})
	if err = errors.Join(err, s.parseFlags(args)); err != nil {
		return err
	}
	s.common.origin = s.config + ": "
	for _, item := range listeners {
		l := s.common
		l.origin, keys = f.at(item)+": ", l.keys()
		if err := f.eachKey(item, func(key, value *yaml.Node) error { return f.set(keys, key, value) }); err != nil {
			return err
		}
		s.listeners = append(s.listeners, l)
	}
	return nil
}

// parse leaves byte order marks and UTF-16 to package yaml.
func (f file) parse() (*yaml.Node, error) {
	text, err := os.ReadFile(string(f))
	if err != nil {
		return nil, fmt.Errorf("read the settings: %w", err)
	}
	var document yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	switch err := decoder.Decode(&document); {
	case errors.Is(err, io.EOF):
		return &yaml.Node{Kind: yaml.MappingNode}, nil
	case err != nil:
		return nil, fmt.Errorf("%s: %w%s", f, err, likelyCause(text))
	case !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF):
		return nil, fmt.Errorf("%s: there is more than one YAML document", f)
	}
	return document.Content[0], nil
}

// likelyCause names what often keeps a file from being YAML, if it has any of that.
func likelyCause(text []byte) string {
	switch has := func(s string) bool { return bytes.Contains(text, []byte(s)) }; {
	case has("\t"):
		return "; it has tabs, and YAML is indented with spaces"
	case has("\u00a0"):
		return "; it has no-break spaces, as text from a web page may"
	case has("```"):
		return "; remove the lines with ```"
	case has("*:"):
		return "; leave the * out of an address, as in :443"
	case has("]:"):
		return "; an address that begins with [ needs quotes"
	}
	return ""
}

func (f file) eachKey(mapping *yaml.Node, visit func(key, value *yaml.Node) error) error {
	if mapping.Kind != yaml.MappingNode {
		return fmt.Errorf("%s: expected lines of the form 'key: value'", f.at(mapping))
	}
	seen := map[string]bool{}
	for i := 0; i < len(mapping.Content); i += 2 {
		key, value := mapping.Content[i], mapping.Content[i+1]
		if seen[key.Value] {
			return fmt.Errorf("%s: %s is given twice", f.at(key), key.Value)
		}
		if seen[key.Value] = true; value.Kind == yaml.AliasNode {
			value = value.Alias
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return nil
}

// set gives a value to the flag that key names. If there is none, the error lists them, after the other keys that are known.
func (f file) set(keys *flag.FlagSet, key, value *yaml.Node, known ...string) error {
	setting := keys.Lookup(key.Value)
	if setting == nil {
		keys.VisitAll(func(f *flag.Flag) { known = append(known, f.Name) })
		return fmt.Errorf("%s: unknown key %q; the keys here are %s", f.at(key), key.Value, strings.Join(known, ", "))
	}
	items := []*yaml.Node{value}
	if _, isList := setting.Value.(*list); isList && value.Kind == yaml.SequenceNode {
		items = value.Content
	}
	var values []string
	for _, item := range items {
		if item.Kind != yaml.ScalarNode || item.Tag == "!!null" {
			return fmt.Errorf("%s: %s needs %s", f.at(key), key.Value, wanted(setting))
		}
		values = append(values, strings.TrimSpace(item.Value))
	}
	if text := strings.Join(values, ","); setting.Value.Set(text) != nil {
		return fmt.Errorf("%s: %s needs %s, not %q", f.at(key), key.Value, wanted(setting), text)
	}
	return nil
}

func wanted(setting *flag.Flag) string {
	kind, _ := flag.UnquoteUsage(setting)
	switch _, isList := setting.Value.(*list); {
	case isList:
		return "one or more " + kind
	case kind == "":
		return "true or false"
	case kind == "duration":
		return "a time with its unit, such as 5s"
	}
	return "one " + kind
}

func (f file) at(n *yaml.Node) string { return fmt.Sprintf("%s:%d", f, n.Line) }
