package chaos

import (
	"slices"
	"testing"
)

func TestOnlyARestartBesideAnAbsentMemberKeepsTheStoreOut(t *testing.T) {
	type strike struct {
		fault    string
		from, to int
		nodes    []string
	}
	one, two, three := []string{"store1"}, []string{"store2"}, []string{"store3"}
	away, restart := strike{"long-filter", 10, 60, one}, strike{"kill-store", 20, 22, two}
	for name, c := range map[string]struct {
		strikes []strike
		out     bool
	}{
		"one is away":                                                  {[]strike{away}, false},
		"and another was restarted":                                    {[]strike{away, restart}, true},
		"or only its daemon":                                           {[]strike{away, {"kill-agents", 20, 22, two}}, true},
		"and another was only frozen":                                  {[]strike{away, {"freeze", 20, 22, two}}, false},
		"and another was only cut off":                                 {[]strike{away, {"cut-off", 20, 22, two}}, false},
		"and a front was restarted":                                    {[]strike{away, {"kill-agents", 20, 22, []string{"front1"}}}, false},
		"the restart came first":                                       {[]strike{away, {"kill-store", 5, 7, two}}, false},
		"the one that was away is back":                                {[]strike{{"long-filter", 10, 30, one}, restart}, false},
		"but the third had left by then":                               {[]strike{{"long-filter", 10, 30, one}, restart, {"long-filter", 28, 60, three}}, true},
		"and the third left later":                                     {[]strike{{"long-filter", 10, 30, one}, restart, {"long-filter", 33, 60, three}}, false},
		"the other two were cut from each other, long before one left": {[]strike{{"cut", 21, 30, []string{"store1", "store3"}}, restart, {"long-filter", 30, 60, three}}, false},
		"and just before":                                              {[]strike{{"cut", 21, 25, []string{"store1", "store3"}}, restart, {"long-filter", 25, 60, three}}, true},
		"it was itself cut from one":                                   {[]strike{{"cut", 22, 25, []string{"store1", "store2"}}, restart, {"long-filter", 25, 60, three}}, false},
		"one is cut from a gateway, no more":                           {[]strike{{"cut", 10, 60, []string{"store1", "gw1"}}, restart}, false},
	} {
		l := newLoss()
		for _, s := range c.strikes {
			l.suffers(s.fault, s.from, s.to, s.nodes...)
		}
		if got := l.storeIsOut(sinceEpoch(at(50))); got != c.out {
			t.Errorf("%s: out is %v", name, got)
		}
	}
}

func TestARestartedMemberDoesNotWaitForOneThatOnlyItsClientsHaveLost(t *testing.T) {
	for variant, traffic := range filtered {
		l := newLoss()
		f := fault{kind: kinds[slices.Index(Kinds(), "long-filter")], nodes: l.lab.Role(store)[:1], variant: variant}
		l.outages = f.outages(l.lab, at(10), at(60))
		l.suffers("kill-store", 20, 22, "store2")
		if got := l.storeIsOut(sinceEpoch(at(50))); got != (traffic == "") {
			t.Errorf("behind the filter %q: out is %v", traffic, got)
		}
	}
}
