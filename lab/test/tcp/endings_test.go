package tcp

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

// TestNoEndingLosesInputOrOutput crosses each way for a connection to end with each thing that can
// happen to its worker, over each stack of layers. They meet at random moments. Both sides keep a record.
func TestNoEndingLosesInputOrOutput(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	s := newShop(t)
	retire := func(c *counter) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		defer c.gone.Store(true)
		return c.Retire(ctx)
	}
	upsets := []struct {
		name string
		run  func()
	}{
		{"a drain", s.drain},
		{"aborted moves", func() {
			s.refusing.Store(true)
			time.AfterFunc(500*time.Millisecond, func() { s.refusing.Store(false) })
			s.drain()
		}},
		{"Retire", func() { s.replaceWorkers(retire) }},
		{"Close and then Retire", func() { s.replaceWorkers(func(c *counter) error { return errors.Join(c.Close(), retire(c)) }) }},
		{"Close", func() { s.replaceWorkers(func(c *counter) error { return c.Close() }) }},
		{"a killed agent", func() {
			drain := s.RelayCommand("drain", s.source)
			check(t, drain.Start())
			time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
			victim := []string{"gw1", "gw2"}[random.IntN(2)]
			s.MustRelay("lab", "fault", "kill-agent", victim)
			s.MustRelay("lab", "fault", "restart-agent", victim)
			_ = drain.Wait() // it may have failed
			s.drain()
		}},
	}
	for _, i := range random.Perm(len(upsets)) {
		t.Log(upsets[i].name)
		var customers sync.WaitGroup
		var all []*customer
		for range 3 {
			for stack := range stacks {
				for ending := range endings {
					all = append(all, s.admit(stack, ending))
				}
			}
		}
		for _, c := range all {
			wait := time.Duration(random.IntN(400)) * time.Millisecond
			customers.Go(func() { c.visit(wait) })
		}
		time.Sleep(150 * time.Millisecond)
		upsets[i].run()
		if customers.Wait(); t.Failed() {
			return
		}
	}
}
