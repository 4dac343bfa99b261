package scores

import "math/rand/v2"

const (
	fullTime = 90
	interval = 8 // minutes from full time to the return match
	// goalChance is per team and minute: four or five goals a match.
	goalChance = 0.025
)

var fixtures = [][2]string{
	{"Saltmarsh Rovers", "Port Ellery"},
	{"Kelp Bay United", "Northlight Athletic"},
	{"Cormorant City", "Ebbford Town"},
	{"Driftwood Albion", "Real Estuary"},
	{"Harbour Wanderers", "Shingle Point"},
	{"Spring Tide FC", "Breakwater County"},
}

type match struct {
	Home   team `json:"home"`
	Away   team `json:"away"`
	Minute int  `json:"minute"`
}

type team struct {
	Name  string `json:"name"`
	Goals []int  `json:"goals,omitempty"` // the minute of each
}

// openingMatches are under way already, so the page is never all nil-nil.
func openingMatches() []match {
	matches := make([]match, len(fixtures))
	for i, names := range fixtures {
		matches[i] = match{Home: team{Name: names[0]}, Away: team{Name: names[1]}}
		for range 80 - 13*i {
			matches[i].playMinute()
		}
	}
	return matches
}

func (m *match) playMinute() {
	switch m.Minute++; {
	case m.Minute <= fullTime:
		m.Home.attack(m.Minute)
		m.Away.attack(m.Minute)
	case m.Minute > fullTime+interval:
		*m = match{Home: team{Name: m.Away.Name}, Away: team{Name: m.Home.Name}}
	}
}

func (t *team) attack(minute int) {
	if rand.Float64() < goalChance {
		t.Goals = append(t.Goals, minute)
	}
}
