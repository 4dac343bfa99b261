package fronts

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
)

func TestADrainedFrontStaysWithdrawnUntilItIsUndrained(t *testing.T) {
	eachNetwork(t, small, func(s *site) {
		s.MustRelay("drain", "front1")
		if routed := s.routed(); !slices.Equal(routed, []string{"front2"}) {
			s.t.Fatalf("the drain ended with the route %v", routed)
		}
		s.MustRelay("drain", "front1") // again
		s.refused("no other front", "drain", "front2")
		s.Do("kill", "front1")
		s.MustRelay("drain", "gw1") // so that its old table would be wrong
		s.Do("kill", "gw1")

		s.Do("restart", "front1")
		if f := s.front("front1"); f.State != "drained" || f.Announcement != "withdrawn" || s.Routed("front1") {
			s.t.Fatalf("after its reboot: %+v", f)
		}
		s.MustRelay("undrain", "front1")
		s.MustRelay("drain", "front2")
		s.Do("kill", "front2")
		s.awaitRoute("front1")
	})
}

func TestOfSeveralDrainsAtOnceOneLeavesItsFront(t *testing.T) {
	eachNetwork(t, lab.Options{Gateways: 2, Fronts: 4}, func(s *site) {
		all := []string{"front1", "front2", "front3", "front4"}
		for range 3 {
			codes := make([]int, len(all))
			var draining sync.WaitGroup
			for i, name := range all {
				draining.Go(func() { codes[i] = s.Relay("drain", name).Code })
			}
			draining.Wait()
			if !slices.Equal(slices.Sorted(slices.Values(codes)), []int{0, 0, 0, 1}) {
				s.t.Fatalf("the drains ended with %v", codes)
			}
			s.awaitRoute(all[slices.Index(codes, 1)])
			for _, name := range all {
				s.MustRelay("undrain", name)
			}
			s.awaitRoute(all...)
		}
	})
}

func TestADrainDoesNotRelyOnAFrontThatIsOff(t *testing.T) {
	s := start(t, small)
	s.Do("kill", "front2")
	s.refused("no other front", "drain", "front1")
	s.refused("its daemon does not answer", "drain", "front2")
	s.awaitRoute("front1")
}

// gw1 is cut off while front2 joins, so it would drop all that came by that one.
func TestADrainDoesNotRelyOnAFrontThatAGateHasNotAccepted(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 2, Grace: time.Hour})
	s.MustRelay("drain", "front2")
	s.Do("kill", "front2")
	s.MustRelay("remove", "front2")
	s.Do("renew-cert", "front2")
	s.Do("cut", "gw1")
	s.Do("restart", "front2")
	s.Eventually("front2 was preferred", func() bool { return s.front("front2").Announcement == "preferred" })
	s.refused("not known to be accepted by gw1", "drain", "front1")

	s.Do("heal", "gw1")
	s.MustRelay("drain", "front1")
	s.Do("kill", "front1")
	s.awaitRoute("front2")
}
