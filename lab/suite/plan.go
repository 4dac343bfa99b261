package main

import (
	"cmp"
	_ "embed"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/lab/labtest"
)

// needs names the tests that need more cores than one lab's. The first match counts.
var needs = []struct {
	tests *regexp.Regexp
	cores int
}{
	// These judge the promises about time.
	{regexp.MustCompile(`^timed/`), runtime.NumCPU()},
	// It boots a guest on each core.
	{regexp.MustCompile(`^kernels/TestSuites$`), 12},
	// A guest that serves clients has a lab beside it.
	{regexp.MustCompile(`^kernels/Test(UpgradingTheKernel|Pairs|Upkeep)`), 4},
	// These load their fleets, and judge stalls.
	{regexp.MustCompile(`^(bench|chaos|scale)/`), labtest.BusyCores},
	// It has ten times the daemons of most labs.
	{regexp.MustCompile(`/TestFortyFronts`), labtest.BusyCores},
	// These race a clock that they cannot stop: a SYN cookie's 10 s, or a capture's ring.
	{regexp.MustCompile(`/Test(ALatecomerHasOneGateway|AHandshakeThatAFloodPushedOut|AGatewayWithAFullLink|AQueueThatIgnoresPriorities)`), labtest.BusyCores},
}

// recordedTimes has a line for each test: its seconds and its name.
//
//go:embed times.txt
var recordedTimes string

// A test with no recorded time starts early, in case it is long.
const unknownTime = 2 * time.Minute

// plan gives each test its cores and its expected time, and sorts them. The widest go first, so that no
// core stands idle while one waits for the rest of its own. Among those of one width, the longest go first.
func plan(tests []test, times string) error {
	took := map[string]time.Duration{}
	for line := range strings.Lines(times) {
		var seconds time.Duration
		var name string
		if _, err := fmt.Sscan(line, &seconds, &name); err != nil {
			return fmt.Errorf("times.txt: cannot read %q: %w", line, err)
		}
		took[name] = seconds * time.Second
	}
	for i, t := range tests {
		tests[i].cores, tests[i].expected = coresFor(t.String()), cmp.Or(took[t.String()], unknownTime)
	}
	slices.SortStableFunc(tests, func(a, b test) int { return cmp.Or(b.cores-a.cores, cmp.Compare(b.expected, a.expected)) })
	return nil
}

func coresFor(test string) int {
	for _, need := range needs {
		if need.tests.MatchString(test) {
			return need.cores
		}
	}
	return labtest.Cores
}
