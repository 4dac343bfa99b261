package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// violation is how the simulation reports a broken promise. No other failure counts.
var violation = regexp.MustCompile(`-seed (\d+): (".*") broke at`)

// A judge runs the test programs in dir.
type judge struct {
	dir       string
	schedules int // in which a mutation must be caught
	patience  int // schedules that must pass without a condition that is said to be redundant
}

// try reports what came of m, and whether that is what its list says.
func (j judge) try(m *mutation) (finding string, ok bool) {
	switch {
	case m.test != "":
		return j.tryTest(m)
	case m.redundant != "":
		out, passed := j.simulate(m.number, 1, j.patience)
		if !passed {
			return "it is not redundant:\n" + out, false
		}
		return "redundant: " + m.redundant, true
	}
	out, passed := j.simulate(m.number, 1+m.seeds, j.schedules)
	found := violation.FindStringSubmatch(out)
	switch {
	case passed:
		return fmt.Sprintf("it survived %d schedules", j.schedules), false
	case found == nil:
		return "the simulation failed, but with no broken promise: " + strings.SplitN(out, "\n", 2)[0], false
	}
	seed, _ := strconv.Atoi(found[1])
	if out, passed := j.simulate(0, seed, 1); !passed {
		return "the simulation fails without it:\n" + out, false
	}
	return fmt.Sprintf("seed %d breaks %s", seed, found[2]), true
}

// findTests fails if a mutation names a test that its package lacks.
func (j judge) findTests(mutations []*mutation) (missing error) {
	tests := map[string][]string{}
	for _, m := range mutations {
		if m.test == "" {
			continue
		}
		if tests[m.pkg] == nil {
			out, _ := j.run(m.pkg, 0, "-test.list", ".")
			tests[m.pkg] = strings.Fields(out)
		}
		if !slices.Contains(tests[m.pkg], m.test) {
			missing = errors.Join(missing, fmt.Errorf("%v: there is no %s", m, m.test))
		}
	}
	return missing
}

func (j judge) tryTest(m *mutation) (finding string, ok bool) {
	args := []string{"-test.v", "-test.run", "^" + m.test + "$"}
	if out, _ := j.run(m.pkg, 0, args...); !strings.Contains(out, "--- PASS: "+m.test+" ") {
		return m.test + " is missing, or fails without it:\n" + out, false
	}
	if out, _ := j.run(m.pkg, m.number, args...); !strings.Contains(out, "--- FAIL: "+m.test+" ") {
		return "it survived " + m.test, false
	}
	return m.test + " fails", true
}

func (j judge) simulate(mutation, firstSeed, schedules int) (out string, passed bool) {
	return j.run("sim", mutation, "-test.run", "^TestSchedules$", "-hunt", "-first-seed", strconv.Itoa(firstSeed), "-schedules", strconv.Itoa(schedules))
}

// run uses one core, so that the seed which is reported is the first.
func (j judge) run(pkg string, mutation int, args ...string) (out string, passed bool) {
	test := exec.Command(filepath.Join(j.dir, pkg+".test"), args...)
	test.Env = append(os.Environ(), "GOMAXPROCS=1", "RELAY_MUTATION="+strconv.Itoa(mutation))
	output, err := test.CombinedOutput()
	return string(output), err == nil
}
