// Package testkit stands in for the library's, on which this module may not depend.
package testkit

import "testing"

// KnownBug marks t as expected to show the bug that the README lists under id. Call the result with whether it has.
func KnownBug(t testing.TB, id string) func(shown bool) {
	return func(shown bool) {
		if t.Helper(); shown {
			t.Logf("expected failure, known issue %s", id)
		} else {
			t.Errorf("known issue %s did not show. If it is fixed, take it out of this test and of the README", id)
		}
	}
}
