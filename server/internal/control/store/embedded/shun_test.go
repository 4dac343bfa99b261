package embedded

import (
	"strings"
	"testing"
)

func TestAMemberThatMayHaveForgottenHearsOnlyTheBestLog(t *testing.T) {
	at := func(term, index uint64) record { return record{Term: term, Index: index} }
	for name, c := range map[string]struct {
		own, a, b record
		shunned   string
	}{
		"it is the best":          {own: at(2, 9), a: at(2, 8), b: at(2, 5)},
		"it equals the best":      {own: at(2, 9), a: at(2, 9), b: at(2, 5)},
		"it lags with another":    {own: at(2, 5), a: at(2, 9), b: at(2, 5), shunned: "b"},
		"it lags behind a lesser": {own: at(2, 3), a: at(2, 9), b: at(3, 5), shunned: "a"},
		"it lags alone":           {own: at(2, 5), a: at(2, 9), b: at(2, 9)},
	} {
		if got := strings.Join(whomToShun(c.own, map[string]record{"a": c.a, "b": c.b}), " "); got != c.shunned {
			t.Errorf("%s: it shuns %q, want %q", name, got, c.shunned)
		}
	}
}
