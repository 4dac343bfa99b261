package routing

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestNext(t *testing.T) {
	for name, c := range map[string]struct {
		State
		want Announcement
	}{
		"booted, with no table":            {State{Announced: Withdrawn, Mode: fleet.Serving}, Withdrawn},
		"booted, and loaded":               {State{Announced: Withdrawn, Mode: fleet.Serving, Loaded: true}, Preferred},
		"booted, and drained":              {State{Announced: Withdrawn, Mode: fleet.Drained, Loaded: true}, Withdrawn},
		"drained, restarted with no store": {State{Announced: Withdrawn, Loaded: true}, Withdrawn},
		"leaving, restarted with no store": {State{Announced: Leaving, Loaded: true, Idle: Quiet}, Leaving},
		"serving, restarted with no store": {State{Announced: Preferred}, Preferred},
		"a gate has forgotten it":          {State{Announced: Preferred, Mode: fleet.Serving}, Preferred},
		"worse than its peers":             {State{Announced: Preferred, Mode: fleet.Serving, Worse: true}, Standby},
		"recovered":                        {State{Announced: Standby, Mode: fleet.Serving}, Preferred},
		"a drain begins":                   {State{Announced: Preferred, Mode: fleet.Draining, Idle: Quiet}, Leaving},
		"packets still come":               {State{Announced: Leaving, Mode: fleet.Draining, Idle: Quiet - 1}, Leaving},
		"packets have stopped":             {State{Announced: Leaving, Mode: fleet.Draining, Idle: Quiet}, Withdrawn},
		"a drain is cancelled":             {State{Announced: Leaving, Mode: fleet.Serving, Idle: Quiet}, Preferred},
	} {
		if got := c.Next(); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestTrouble(t *testing.T) {
	view := func(hasStore bool, changed int64, unheard int) View {
		return View{HasStore: hasStore, Generation: "a", Changed: changed, Gates: 4, Unheard: unheard}
	}
	sound, storeless, ahead, missesOne := view(true, 5, 0), view(false, 5, 0), view(true, 6, 0), view(true, 5, 1)
	for name, c := range map[string]struct {
		self  View
		peers []View // of four
		want  string
	}{
		"the store is down":                       {storeless, []View{storeless, storeless, storeless, storeless}, ""},
		"the store and the other daemons are":     {storeless, nil, ""},
		"the store is back, for others first":     {storeless, []View{sound, sound, sound, sound}, ""},
		"cut from the store, which has changed":   {storeless, []View{ahead, ahead, ahead, ahead}, "newer steering"},
		"the store was lost, and others have one": {storeless, []View{{HasStore: true, Generation: "b"}}, "newer steering"},
		"stale, and then the store stopped":       {storeless, []View{view(false, 6, 0), view(false, 6, 0)}, "newer steering"},
		"restarted while the store is down":       {View{}, []View{storeless, storeless, storeless, storeless}, ""},
		"only one front has the store":            {storeless, []View{ahead, storeless, storeless, storeless}, ""},
		"an update is on its way":                 {missesOne, []View{view(true, 6, 1)}, ""},
		"a gateway is dead":                       {missesOne, []View{missesOne, missesOne, missesOne, missesOne}, ""},
		"a gateway and the other daemons are":     {missesOne, nil, ""},
		"only one front reaches a gateway":        {missesOne, []View{sound, missesOne, missesOne, missesOne}, ""},
		"cut from one gateway":                    {missesOne, []View{sound, sound, sound, sound}, "cannot reach"},
		"cut from everybody":                      {view(true, 5, 4), nil, "cut off"},
		"partitioned with a gateway":              {view(false, 5, 3), nil, "cut off"},
		"partitioned with a gateway and a front":  {view(false, 5, 3), []View{view(false, 5, 3)}, "cut off"},
	} {
		if got := Trouble(c.self, false, c.peers, 4); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: %q, want %q", name, got, c.want)
		}
	}
}

func TestAFrontLeavesStandbyOnlyOnEvidence(t *testing.T) {
	storeless, restarted := View{Generation: "a", Changed: 5}, View{}
	for name, c := range map[string]struct {
		self  View
		peers []View // of two
		stays bool
	}{
		"it has the store":         {View{HasStore: true}, nil, false},
		"a peer is no further on":  {storeless, []View{storeless}, false},
		"no peer answers":          {storeless, nil, true},
		"its peers have restarted": {storeless, []View{restarted, restarted}, true},
		"it has restarted":         {restarted, []View{storeless, storeless}, true},
		"all have":                 {restarted, []View{restarted, restarted}, true},
	} {
		if got := Trouble(c.self, true, c.peers, 2); (got != "") != c.stays {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func TestAFrontTellsThoseWithNoDaemonUpToTheNextThatHasTheStore(t *testing.T) {
	views := map[string]*View{"b": {Unheard: 1}, "d": {HasStore: true}}
	following := []fleet.Front{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}
	for self, want := range map[*View]string{{}: "ac", {HasStore: true}: "abc", {HasStore: true, Unheard: 1}: "abc", {HasStore: true, Unheard: 2}: "ac, later b"} {
		var told string
		wards, later := Wards(*self, following, func(f fleet.Front) *View { return views[f.Name] })
		for _, ward := range wards {
			told += ward.Name
		}
		for _, ward := range later {
			told += ", later " + ward.Name
		}
		if told != want {
			t.Errorf("with %+v it tells %q, want %q", self, told, want)
		}
	}
}

func TestAStaleFrontNeedsClaimsOnceAGatewayStopsForwarding(t *testing.T) {
	up := fleet.Gateway{Name: "a", Mode: fleet.Serving, Life: fleet.Alive}
	up.Addr, up.Incarnation = netip.MustParseAddr("192.0.2.1"), 7
	unheard, rebooted, draining := up, up, up
	unheard.Unheard, rebooted.Incarnation, draining.Mode = 1, 8, fleet.Draining
	only := func(g fleet.Gateway) fleet.Members { return fleet.Members{Gateways: []fleet.Gateway{g}} }
	for _, m := range []fleet.Members{only(unheard), only(rebooted), only(draining), {Removed: []fleet.Gateway{up}}} {
		if !NeedsClaims(only(up), m) {
			t.Errorf("not with %+v", m)
		}
	}
	if NeedsClaims(only(up), only(up)) {
		t.Error("but also while all serve")
	}
}

func TestAWardIsToldFirstWhatHasLatelyChangedAndInTheEndEverything(t *testing.T) {
	const buckets, moved = 3 * inTurn, 3*inTurn - 1
	now := time.Unix(1e9, 0)
	var telling Telling
	telling.Changed(now, moved)
	told := map[steering.Bucket]bool{}
	for range 3 {
		next := telling.Next(now, buckets)
		if next[0] != moved || len(next) != inTurn+1 {
			t.Errorf("it tells of %d buckets, from %d", len(next), next[0])
		}
		for _, b := range next {
			told[b] = true
		}
	}
	now = now.Add(2 * recentFor)
	if len(told) != buckets || telling.Next(now, buckets)[0] == moved {
		t.Errorf("it told of %d buckets, or still puts an old change first", len(told))
	}
}

func TestNoFrontIsSteeredRoundAGatewayThatItCanReach(t *testing.T) {
	teller := View{HasStore: true, Gates: 4, Unheard: 1, Names: []string{"gw1"}}
	for misses, told := range map[string]int{"gw1": 1, "gw4": 0} {
		stale := View{Gates: 4, Unheard: 1, Names: []string{misses}}
		if wards, _ := Wards(teller, []fleet.Front{{Name: "stale"}}, func(fleet.Front) *View { return &stale }); len(wards) != told {
			t.Errorf("it misses %s, and %v are told of gw1's successors", misses, wards)
		}
	}
}
