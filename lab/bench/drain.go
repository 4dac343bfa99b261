package bench

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/judge"
)

// An Outcome is how an operation went, as its operator would see it.
type Outcome struct {
	Reported fleet.Outcome `json:"reported"` // by the commands themselves
	// These include starting the command. Seconds is the longest drain's, and PoweredOff counts from the opening of the window.
	Seconds    float64 `json:"seconds"`
	PoweredOff float64 `json:"powered_off_seconds"`
	Error      string  `json:"error,omitempty"`
}

func (o *Outcome) add(reported fleet.Outcome, began time.Time, err error) {
	o.Seconds = max(o.Seconds, time.Since(began).Seconds())
	o.Reported.Moved += reported.Moved
	o.Reported.Aborted += reported.Aborted
	o.Reported.Remaining, o.Reported.Seconds = reported.Remaining, max(o.Reported.Seconds, reported.Seconds)
	o.fail(err)
}

func (o *Outcome) fail(err error) {
	if err != nil && o.Error == "" {
		o.Error = err.Error()
	}
}

// drainAndPowerOff cuts each gateway's power the moment that its drain says it is safe to, or when its notice ends.
func (r *run) drainAndPowerOff(ctx context.Context) (outcome Outcome) {
	began := time.Now()
	drainCtx, cancel := context.WithTimeout(ctx, r.Within+4*judge.DrainLimit)
	defer cancel()
	var mu sync.Mutex
	var drains sync.WaitGroup
	cutPower := func(gateway string) {
		r.say("cutting the power to %s", gateway)
		err := r.fleet.Kill(ctx, gateway)
		mu.Lock()
		defer mu.Unlock()
		outcome.PoweredOff = time.Since(began).Seconds()
		outcome.fail(err)
	}
	for i, gateway := range r.drained() {
		warnedAfter := r.Apart * time.Duration(i) / time.Duration(max(r.Drains-1, 1))
		time.Sleep(time.Until(began.Add(warnedAfter)))
		if r.Notice > 0 {
			drains.Go(func() {
				select {
				case <-time.After(r.Notice):
					cutPower(gateway)
				case <-ctx.Done():
				}
			})
		}
		drains.Go(func() {
			r.say("draining %s", gateway)
			var progress io.Writer
			if gateway == source {
				progress = r.progress
			}
			reported, err := r.drain(drainCtx, gateway, progress)
			mu.Lock()
			outcome.add(reported, began.Add(warnedAfter), err)
			outcome.fail(r.noteOperated(ctx, gateway))
			mu.Unlock()
			if err == nil && r.Notice == 0 {
				cutPower(gateway)
			}
		})
	}
	drains.Wait()
	return outcome
}

func (r *run) drained() []string { return append([]string{source}, r.targets()[:r.Drains-1]...) }

func (r *run) drain(ctx context.Context, gateway string, progress io.Writer) (fleet.Outcome, error) {
	if r.Notice > 0 {
		return r.fleet.DrainBy(ctx, gateway, r.Notice, progress)
	}
	return r.fleet.Drain(ctx, gateway, r.Within, progress)
}

// shed runs its moves back to back.
func (r *run) shed(ctx context.Context) (outcome Outcome) {
	began := time.Now()
	for i := 0; i < r.Moves && outcome.Error == ""; i++ {
		r.say("moving %d connections off %s", r.Move, source)
		reported, err := r.fleet.Shed(ctx, source, r.Move)
		outcome.add(reported, began, err)
	}
	outcome.fail(r.noteOperated(ctx, source))
	return outcome
}

// noteOperated is also the last chance to see the CPU time and the metrics of a gateway that is to lose its power.
func (r *run) noteOperated(ctx context.Context, gateway string) (err error) {
	if r.operated, err = r.meter.Read(); gateway == source {
		r.frozen, _ = r.readFreezes(ctx) // its notice may have run out
	}
	return err
}
