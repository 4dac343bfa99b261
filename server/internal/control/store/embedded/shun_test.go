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

func TestAMemberIsVettedAgainOnceTheBestLogIsGone(t *testing.T) {
	voter := report{Cluster: 1}
	m := &member{Config: Config{Name: "own"}}
	m.shunned.Store(&[]string{"lagging"})
	for name, c := range map[string]struct {
		best, lagging report
		inVain        bool
	}{
		"nothing has changed":     {best: voter, lagging: voter},
		"the lagging one is down": {best: voter},
		"the best is restarting":  {best: report{Cluster: 1, Waiting: &record{}}, lagging: voter},
		"the best leads":          {best: report{Cluster: 1, Leads: &office{}}, lagging: voter},
		"the lagging one leads":   {best: voter, lagging: report{Cluster: 1, Leads: &office{}}, inVain: true},
		"the best is down":        {lagging: voter, inVain: true},
		"the best has no data":    {best: report{Empty: "x"}, lagging: voter, inVain: true},
	} {
		if got := m.shunsInVain(map[string]report{"own": voter, "best": c.best, "lagging": c.lagging}); got != c.inVain {
			t.Errorf("%s: in vain is %v", name, got)
		}
	}
}
