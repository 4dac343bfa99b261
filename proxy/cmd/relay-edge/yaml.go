package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"go.yaml.in/yaml/v3"
)

// A file is the path of a file of settings.
type file string

func (f file) at(n *yaml.Node) string { return fmt.Sprintf("%s:%d", f, n.Line) }

// parse returns the one document that is not empty. It leaves byte order marks and UTF-16 to package yaml.
func (f file) parse() (*yaml.Node, error) {
	text, err := os.ReadFile(string(f))
	if err != nil {
		return nil, fmt.Errorf("read the settings: %w", err)
	}
	top := &yaml.Node{Kind: yaml.MappingNode}
	for decoder, found := yaml.NewDecoder(bytes.NewReader(text)), false; ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return top, nil
		case err != nil:
			return nil, fmt.Errorf("%s: %w%s", f, err, likelyCause(text))
		case isNull(document.Content[0]):
		case found:
			return nil, fmt.Errorf("%s: there is more than one YAML document", f)
		default:
			top, found = document.Content[0], true
		}
	}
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
	case has("access-log: -"):
		return `; write "-" with its quotes`
	case has("]:"):
		return "; an address that begins with [ needs quotes"
	}
	return ""
}

func isNull(n *yaml.Node) bool { return n.ShortTag() == "!!null" }

func unalias(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

// itemsOf takes anything but a list for a list of one. An item that is the alias of a list stands for that list's items.
func itemsOf(value *yaml.Node) (items []*yaml.Node) {
	if value.Kind != yaml.SequenceNode {
		return []*yaml.Node{value}
	}
	for _, item := range value.Content {
		if item.Kind != yaml.AliasNode || item.Alias.Kind != yaml.SequenceNode {
			items = append(items, unalias(item))
			continue
		}
		for _, inner := range item.Alias.Content {
			items = append(items, unalias(inner))
		}
	}
	return items
}

// eachKey visits each key once. A mapping's own keys beat those that it merges, and an earlier merge beats a later.
// Package yaml would merge them too, but would forget their lines.
func (f file) eachKey(mapping *yaml.Node, visit func(key, value *yaml.Node) error) error {
	visited, merged := map[string]bool{}, map[*yaml.Node]bool{}
	var walk func(*yaml.Node) error
	walk = func(mapping *yaml.Node) error {
		if mapping.Kind != yaml.MappingNode {
			return fmt.Errorf("%s: expected lines of the form 'key: value'", f.at(mapping))
		} else if merged[mapping] {
			return nil
		}
		merged[mapping] = true
		own := map[string]bool{}
		var merges []*yaml.Node
		for i := 0; i < len(mapping.Content); i += 2 {
			key, value := unalias(mapping.Content[i]), unalias(mapping.Content[i+1])
			switch {
			case own[key.Value]:
				return fmt.Errorf("%s: %s is given twice", f.at(key), key.Value)
			case key.ShortTag() == "!!merge":
				merges = itemsOf(value)
			case !visited[key.Value]:
				if err := visit(key, value); err != nil {
					return err
				}
			}
			own[key.Value], visited[key.Value] = true, true
		}
		for _, m := range merges {
			if err := walk(m); err != nil {
				return err
			}
		}
		return nil
	}
	return walk(mapping)
}
