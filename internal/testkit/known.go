package testkit

import (
	"fmt"
	"sync/atomic"
	"testing"
)

// A Bug is a known issue that a test is expected to show.
type Bug struct {
	t     testing.TB
	id    string
	shown atomic.Bool
}

// KnownBug marks t as expected to fail, for the bug that the README's known
// issues, or docs/reference/limits.md, list under id. The test reports that one failure with [Bug.Errorf], and
// any other with t, as usual. It fails if it ends, or is skipped, without
// having shown the bug. Once the bug is fixed, report that failure with t too.
func KnownBug(t testing.TB, id string) *Bug {
	t.Helper()
	b := &Bug{t: t, id: id}
	t.Cleanup(func() {
		if !b.shown.Load() && !t.Failed() {
			t.Errorf("known issue %s did not show. If it is fixed, take it out of this test and of the README", id)
		}
	})
	return b
}

// Errorf reports the failure that was expected.
func (b *Bug) Errorf(format string, args ...any) {
	b.t.Helper()
	b.shown.Store(true)
	b.t.Logf("expected failure, known issue %s: %s", b.id, fmt.Sprintf(format, args...))
}
