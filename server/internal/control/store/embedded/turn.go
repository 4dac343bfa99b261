package embedded

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// silenceGrace is how long a member may be silent before that is an error, or the operator's word to go on is taken.
const silenceGrace = 5 * time.Second

var (
	errSilence  = errors.New("a member that does not answer may be the only one with the last writes")
	errElecting = errors.New("the others are about to elect a leader")
)

// awaitTurn is for when nobody leads. It returns nil if the named member may start.
//
// One that has forgotten a write could elect another that never had it. So they
// start one by one, best first, and only until they are a majority. That needs
// the vote of the best, who gives it to no lesser log. The rest are vetted by
// that majority.
//
// A silent member may be the best. A copy waits for it however long that takes.
// So do original files, while patient: a snapshot of a whole device passes for
// the original, and only the operator can know that there was none.
func awaitTurn(name string, reports map[string]report, patient bool) error {
	own, voters := *reports[name].Waiting, 0
	var silence, emptiness bool
	for _, r := range reports {
		silence, emptiness = silence || r.silent(), emptiness || r.Empty != ""
		if r.Cluster == own.Cluster && r.Waiting == nil && !r.Learner {
			voters++
		}
	}
	if voters > len(reports)/2 {
		return errElecting
	} else if silence && (patient || !own.Original) {
		return errSilence
	}
	for other, r := range reports {
		if r.Cluster == own.Cluster && r.Waiting != nil && cmp.Or(compareDisks(*r.Waiting, own), cmp.Compare(name, other)) > 0 {
			return fmt.Errorf("%s starts first", other)
		}
	}
	if emptiness && !own.Original {
		return fmt.Errorf("%w: it is a copy, and too few others have their data", errStartOver)
	}
	return nil
}

// waysOn tells an operator how to end the wait for silent members, and what each way risks.
func waysOn(own record, reports map[string]report) string {
	silent := slices.DeleteFunc(slices.Sorted(maps.Keys(reports)), func(name string) bool { return !reports[name].silent() })
	ways := "start " + strings.Join(silent, " and ") + ", with an empty disk if the old one is gone for good"
	if !own.Original {
		return ways
	}
	return ways + ". If you cannot wait, restart the members that log this with --wait-for-all=false " +
		"('wait-for-all: false' under store-member in relay.yaml), and undo that afterwards. " +
		"That loses acknowledged writes if one of their disks was rolled back to a snapshot"
}

// compareDisks puts originals above copies. If they are a majority, they have every write.
func compareDisks(a, b record) int {
	switch {
	case a.Original == b.Original:
		return compareLogs(a, b)
	case a.Original:
		return 1
	}
	return -1
}
