package testkit

import "testing"

// recorder is a test whose failure is only noted.
type recorder struct {
	T
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }
func (r *recorder) Logf(string, ...any)   {}
func (r *recorder) Failed() bool          { return r.failed }

func TestAnExpectedFailurePassesOnlyByShowingItsBug(t *testing.T) {
	for name, c := range map[string]struct{ shows, other, fails bool }{
		"shows the bug":              {shows: true},
		"passes, or is skipped":      {fails: true},
		"fails for another reason":   {other: true, fails: true},
		"shows it and something new": {shows: true, other: true, fails: true},
	} {
		var test recorder
		bug := KnownBug(&test, "X1")
		if c.shows {
			bug.Errorf("the bug")
		}
		if c.other {
			test.Errorf("something else")
		}
		if test.End(); test.failed != c.fails {
			t.Errorf("a test that %s: failed = %v", name, test.failed)
		}
	}
}
