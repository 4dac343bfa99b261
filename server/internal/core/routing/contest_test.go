package routing

import "testing"

func TestAMasterOnStandbyYieldsOnlyOnEvidenceAndOnlyForAWhile(t *testing.T) {
	miss := func(c Contest, n int, everCameBack bool) Contest {
		for range n {
			var claim bool
			if c, claim = c.After(Standby, false, everCameBack); claim {
				t.Fatal("it claimed the VIPs")
			}
		}
		return c
	}
	yielding := miss(Contest{}, lostAfter+1, true)
	back, _ := yielding.After(Standby, true, true)
	for name, wrong := range map[string]bool{
		"it kept what it had lost":              !yielding.Yields(),
		"it yielded for one lost packet":        miss(Contest{}, 1, true).Yields(),
		"it yielded behind a silent router":     miss(Contest{}, 10*lostAfter, false).Yields(),
		"it never tried again":                  miss(yielding, yieldFor, true).Yields(),
		"it yielded while it had the clients":   back.Yields(),
		"it went on yielding though preferred":  yielding.Asks(Preferred, false),
		"it asked though it was not the master": Contest{}.Asks(Standby, false),
	} {
		if wrong {
			t.Error(name)
		}
	}
	if c, claim := (Contest{}).After(Preferred, false, true); !claim || c.Yields() {
		t.Error("a preferred master did not claim the VIPs back")
	}
}
