package rollplan

import (
	"slices"
	"testing"
)

// waves runs a roll in which all that are out return together, and lists each wave.
func waves(fleet []Gateway) (all [][]string) {
	var names []string
	for _, g := range fleet {
		names = append(names, g.Name)
	}
	p := New(Limits{Parallel: 10}, names)
	for _, g := range fleet {
		p.Observe(g)
	}
	for {
		var wave []string
		for turn, ok := p.Next(); ok; turn, ok = p.Next() {
			wave = append(wave, turn.Gateway)
		}
		if len(wave) == 0 {
			return all
		}
		for _, name := range wave {
			p.Returned(name)
		}
		all = append(all, wave)
	}
}

func TestARollKeepsAFrontAndTheStoresMajority(t *testing.T) {
	gw := func(name string, front, store bool) Gateway {
		return Gateway{Name: name, Serving: true, Front: front, Store: store}
	}
	front := func(name string) Gateway { return Gateway{Name: name, Front: true, OnlyFront: true} }
	for name, c := range map[string]struct {
		fleet []Gateway
		want  [][]string
	}{
		"three hosts":          {[]Gateway{gw("a", true, true), gw("b", true, true), gw("c", true, true)}, [][]string{{"a"}, {"b"}, {"c"}}},
		"two of four announce": {[]Gateway{gw("a", true, false), gw("b", true, false), gw("c", false, false), gw("d", false, false)}, [][]string{{"a", "c", "d"}, {"b"}}},
		"one announces":        {[]Gateway{gw("a", true, false), gw("b", false, false)}, [][]string{{"b"}}},
		"fronts go last, by halves": {
			[]Gateway{front("w"), front("x"), front("y"), front("z"), gw("a", false, false), gw("b", false, false)},
			[][]string{{"a"}, {"b"}, {"w", "x"}, {"y", "z"}},
		},
	} {
		if got := waves(c.fleet); !slices.EqualFunc(got, c.want, slices.Equal) {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestARollKeepsHalfOfAnOddNumberOfFronts(t *testing.T) {
	var fleet []Gateway
	for _, name := range []string{"v", "w", "x", "y", "z"} {
		fleet = append(fleet, Gateway{Name: name, Front: true, OnlyFront: true})
	}
	if got, want := waves(fleet), [][]string{{"v", "w"}, {"x", "y"}, {"z"}}; !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("%v, want %v", got, want)
	}
}

func TestGatewaysThatAnnounceDoNotCountTowardsThatHalf(t *testing.T) {
	fleet := []Gateway{{Name: "y", Front: true, OnlyFront: true}, {Name: "z", Front: true, OnlyFront: true}}
	p := New(Limits{Parallel: 10}, []string{"y", "z"})
	for _, g := range append(fleet, Gateway{Name: "a", Serving: true, Front: true}, Gateway{Name: "b", Serving: true, Front: true}) {
		p.Observe(g)
	}
	_, first := p.Next()
	if _, second := p.Next(); !first || second {
		t.Errorf("the first went out: %t, and the second with it: %t", first, second)
	}
}
