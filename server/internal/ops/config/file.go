package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tidewater/relay/server/internal/control/textfile"
)

// A File holds the settings of one configuration file. The zero File has none.
type File struct {
	path     string
	top      []setting
	sections map[string][]setting
}

// Parse reads text, which came from path. It checks every section, whoever
// will use it, so a file that one daemon accepts is good for all.
func Parse(path string, text []byte, schema Schema) (*File, error) {
	f := &File{path: path, sections: map[string][]setting{}}
	return f, f.parse(text, schema)
}

func (f *File) parse(text []byte, schema Schema) error {
	var document yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(textfile.Decode(text)))
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil && bytes.Contains(text, []byte("\t")) {
		return fmt.Errorf("%s: %w; it has tabs, and YAML is indented with spaces", f.path, err)
	} else if err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: there is more than one YAML document", f.path)
	}
	return f.eachKey(document.Content[0], func(key, value *yaml.Node) error {
		if _, isSection := schema[key.Value]; isSection {
			return f.parseSection(key.Value, value, schema)
		}
		s, err := f.parseSetting(key, value, schema, schema.sections()...)
		if err == nil {
			f.top = append(f.top, s)
		}
		return err
	})
}

func (f *File) parseSection(name string, section *yaml.Node, schema Schema) error {
	return f.eachKey(section, func(key, value *yaml.Node) error {
		s, err := f.parseSetting(key, value, schema, name)
		if err == nil {
			f.sections[name] = append(f.sections[name], s)
		}
		return err
	})
}

// parseSetting returns a setting that is good for each of the sections that know its key.
func (f *File) parseSetting(key, value *yaml.Node, schema Schema, sections ...string) (setting, error) {
	s := setting{key: key.Value, origin: f.at(key), list: value.Kind == yaml.SequenceNode}
	flags := schema.flags(s.key, sections)
	if len(flags) == 0 {
		return s, fmt.Errorf("%s: unknown key %q; %s", s.origin, s.key, schema.choices(sections))
	}
	items := []*yaml.Node{value}
	if s.list {
		items = value.Content
	}
	var values []string
	for _, item := range items {
		if item.Kind != yaml.ScalarNode || isNull(item) {
			return s, fmt.Errorf("%s: %s needs a value, or a list of values", s.origin, s.key)
		}
		values = append(values, strings.TrimSpace(item.Value))
	}
	s.value = strings.Join(values, ",")
	for _, flag := range flags {
		if err := s.applyTo(flag); err != nil {
			return s, err
		}
	}
	return s, nil
}

func (f *File) eachKey(mapping *yaml.Node, visit func(key, value *yaml.Node) error) error {
	if mapping.Kind != yaml.MappingNode && !isNull(mapping) {
		return fmt.Errorf("%s: expected lines of the form 'key: value'", f.at(mapping))
	}
	seen := map[string]bool{}
	for i := 0; i < len(mapping.Content); i += 2 {
		key := mapping.Content[i]
		if seen[key.Value] {
			return fmt.Errorf("%s: %s is given twice", f.at(key), key.Value)
		}
		seen[key.Value] = true
		if err := visit(key, mapping.Content[i+1]); err != nil {
			return err
		}
	}
	return nil
}

func (f *File) at(n *yaml.Node) string { return fmt.Sprintf("%s:%d", f.path, n.Line) }

func isNull(n *yaml.Node) bool { return n.Tag == "!!null" }
