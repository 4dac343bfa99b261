package store_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestEachSightingIsNewerThanTheLast(t *testing.T) {
	e, gw1, _ := startFleet(t)
	var last int64
	for _, others := range []int{0, 31, 500} {
		asked := []fleet.Gateway{{Name: gw1.Gateway.Name, Unheard: 1}}
		for i := range others {
			asked = append(asked, fleet.Gateway{Name: fmt.Sprint(gw1.Gateway.Name, i), Unheard: 1})
		}
		e.check(e.Sighted(e.ctx, asked[0].Name, "gw2"))
		now, err := e.Evidence(e.ctx, asked...)
		e.check(err)
		if s := now.Sightings; len(s) != 1 || s[0].Of != asked[0].Name || s[0].By != "gw2" || s[0].Revision <= last {
			t.Fatalf("after revision %d the sightings are %+v", last, s)
		}
		if last = now.Sightings[0].Revision; !slices.Contains(now.Away, asked[0].Name) {
			t.Errorf("it has no agent, and only %v are away", now.Away)
		}
	}
}
