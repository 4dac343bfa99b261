package main

import (
	"embed"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater/relay/server/lab/sim"
)

// Each line of a list names a function, a change, and the code to change:
//
//	Flushed.apply  skip   s.do(SetPhase{s.slot, steering.Frozen})
//	Start.apply    true   b.storedAt <= n.publishing.stored
//	target.flaw    false  c.Epoch <= e.epoch
//
// The simulation must catch it, unless the next line is indented and says
//
//	test: TestName     this test of the package must catch it
//	with legs          the simulation must catch it in the schedules whose clients have legs
//	redundant: why     nothing goes wrong without it, which the simulation must confirm
//
//go:embed conditions/*.txt
var lists embed.FS

// The changes.
const (
	skip        = "skip" // a statement
	alwaysTrue  = "true"
	alwaysFalse = "false"
)

// A mutation removes one condition, wherever its function has it.
type mutation struct {
	pkg, function, change, code string
	test, redundant             string
	seeds                       int // is added to each seed

	number int // turns it on
}

func (m *mutation) String() string {
	return fmt.Sprintf("%s: %s  %s  %s", m.pkg, m.function, m.change, m.code)
}

func readLists() (all []*mutation, err error) {
	files, err := lists.ReadDir("conditions")
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		text, err := lists.ReadFile("conditions/" + file.Name())
		if err != nil {
			return nil, err
		}
		mutations, err := parseList(strings.TrimSuffix(file.Name(), ".txt"), string(text))
		if err != nil {
			return nil, err
		}
		all = append(all, mutations...)
	}
	return all, nil
}

func parseList(pkg, text string) (list []*mutation, err error) {
	for i, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		switch indented := strings.TrimLeft(line, " \t") != line; {
		case len(words) == 0 || strings.HasPrefix(words[0], "#"):
		case !indented && len(words) > 2 && slices.Contains([]string{skip, alwaysTrue, alwaysFalse}, words[1]):
			list = append(list, &mutation{pkg: pkg, function: words[0], change: words[1], code: strings.Join(words[2:], " ")})
		case indented && len(list) > 0 && len(words) == 2 && words[0] == "test:":
			list[len(list)-1].test = words[1]
		case indented && len(list) > 0 && strings.Join(words, " ") == "with legs":
			list[len(list)-1].seeds = sim.GroupSeeds
		case indented && len(list) > 0 && len(words) > 1 && words[0] == "redundant:":
			list[len(list)-1].redundant = strings.Join(words[1:], " ")
		default:
			return nil, fmt.Errorf("conditions/%s.txt:%d: cannot read %q", pkg, i+1, line)
		}
	}
	return list, nil
}
