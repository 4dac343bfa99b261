// Package config fills in the flags that a command line left out: from the
// environment first, and then from one YAML file. The flags are the schema, so
// there is no second list of settings to keep true.
package config

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// A setting is a value for a flag, and where it came from.
type setting struct {
	key    string
	value  string
	list   bool
	origin string
}

// Variable returns the environment variable that stands for a flag.
func Variable(flag string) string {
	return "RELAY_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// Getenv reads that variable. A file from Windows leaves a carriage return at its end.
func Getenv(flag string) string { return strings.TrimSpace(os.Getenv(Variable(flag))) }

// Fill sets each flag that has not been set yet: from its variable, or else
// from that section of the file, or else from the top of the file.
func (f *File) Fill(section string, flags []*pflag.Flag) error {
	for _, flag := range flags {
		if s, found := f.lookUp(section, flag.Name); found && !flag.Changed {
			if err := s.applyTo(flag); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *File) lookUp(section, key string) (setting, bool) {
	if value := Getenv(key); value != "" {
		return setting{key: key, value: value, origin: "$" + Variable(key)}, true
	}
	for _, settings := range [][]setting{f.sections[section], f.top} {
		if i := slices.IndexFunc(settings, func(s setting) bool { return s.key == key }); i >= 0 {
			return settings[i], true
		}
	}
	return setting{}, false
}

func (s setting) applyTo(flag *pflag.Flag) error {
	if kind := flag.Value.Type(); s.list && kind != "func" && !strings.HasSuffix(kind, "Slice") {
		return fmt.Errorf("%s: %s takes one value, not a list", s.origin, s.key)
	}
	if strings.ContainsAny(s.value, "\"“”‘’\ufffd") {
		return fmt.Errorf("%s: the value %q for %s has quotation marks in it, or is not UTF-8", s.origin, s.value, s.key)
	}
	if err := flag.Value.Set(s.value); err != nil {
		return fmt.Errorf("%s: bad value %q for %s: %w", s.origin, s.value, s.key, err)
	}
	if flag.Changed = true; flag.Annotations == nil {
		flag.Annotations = map[string][]string{}
	}
	flag.Annotations[filledWith] = []string{s.value}
	return nil
}

const filledWith = "filled-with"

// Filled returns the values that Fill gave to any of the flags, by name.
func Filled(flags []*pflag.Flag) map[string]string {
	values := map[string]string{}
	for _, flag := range flags {
		for _, value := range flag.Annotations[filledWith] {
			values[flag.Name] = value
		}
	}
	return values
}
