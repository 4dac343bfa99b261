package chaos

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/history"
)

// A Report is what came of a run.
type Report struct {
	Options    Options          `json:"options"`
	Passed     bool             `json:"passed"`
	Violations judge.Violations `json:"violations"`
	Seconds    float64          `json:"seconds"`
	Struck     map[string]int   `json:"faults"`
	Operations int              `json:"operations"`
	PowerOffs  int              `json:"drained_and_powered_off"`
	Caught     int              `json:"caught_between_snapshot_and_decision"` // connections, by pause-source
	Lost       map[string]int   `json:"lost"`                                 // connections, by the fault that explains it
	Alive      int              `json:"alive"`
	Delivered  history.Volume   `json:"delivered"`
	Share      float64          `json:"share_of_the_load"` // that arrived, with each client counted once
	Delay      time.Duration    `json:"machine_delay_ns"`  // for which some core was not to be had
	Capture    capture.Summary  `json:"capture"`
	Control    judge.Window     `json:"control"`
	Calm       judge.Window     `json:"handoffs_alone"`
	Storm      judge.Window     `json:"handoffs_and_faults"`
}

func (r *Report) faults() (n int) {
	for _, count := range r.Struck {
		n += count
	}
	return n
}

// Headline is the verdict in one line.
func (r *Report) Headline() string {
	verdict := "PASS"
	if !r.Passed {
		verdict = "FAIL"
	}
	return fmt.Sprintf("%s: %d faults, %d handoffs, %d violations, seed %d", verdict, r.faults(), r.Capture.Moves, len(r.Violations), r.Options.Workload.Seed)
}

// WriteText writes the report for people.
func (r *Report) WriteText(w io.Writer) {
	fmt.Fprintf(w, "faults      %s\n", counts(r.Struck))
	fmt.Fprintf(w, "operations  %d drains and moves in %.0f s; %d gateways were powered off once drained\n", r.Operations, r.Seconds, r.PowerOffs)
	fmt.Fprintf(w, "caught      %d connections between their snapshot and the decision\n", r.Caught)
	fmt.Fprintf(w, "traffic     %d deliveries, %d bytes, %d segments on %d connections\n", r.Delivered.Deliveries, r.Delivered.Bytes, r.Capture.Segments, r.Capture.Connections)
	fmt.Fprintf(w, "load        %.0f%% arrived; the machine was late for %.1f s\n", 100*r.Share, r.Delay.Seconds())
	fmt.Fprintf(w, "lost        %s; %d were connected at the end\n", counts(r.Lost), r.Alive)
	fmt.Fprintf(w, "p99 stall   control %.1f ms, handoffs alone %.1f ms, with faults %.1f ms\n\n", r.Control.Moved.P99, r.Calm.Moved.P99, r.Storm.Moved.P99)
	for _, promise := range []judge.Promise{judge.ExactlyOnce, judge.OneSender, judge.AllOrNothing, judge.NoResetOrFIN, judge.FailStatic, judge.NoCrash, judge.ShortStall, judge.PromptRecovery, judge.Witnessed} {
		broken := slices.DeleteFunc(slices.Clone(r.Violations), func(v judge.Violation) bool { return v.Promise != promise })
		if len(broken) == 0 {
			fmt.Fprintf(w, "%-16s kept\n", promise)
		}
		for _, v := range broken {
			fmt.Fprintf(w, "%-16s BROKEN: %s\n", promise, v.Detail)
		}
	}
}

func counts(of map[string]int) string {
	parts := []string{}
	for _, name := range slices.Sorted(maps.Keys(of)) {
		parts = append(parts, fmt.Sprintf("%d %s", of[name], name))
	}
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, ", ")
}

// A tally counts the clients that met each kind of trouble, and tells the stories of the first few.
type tally []trouble

type trouble struct {
	promise judge.Promise
	what    string
	clients int
	stories []string
}

func (t *tally) add(happened bool, promise judge.Promise, what string, story func() string) {
	const maxStories = 3
	if !happened {
		return
	}
	i := slices.IndexFunc(*t, func(known trouble) bool { return known.what == what })
	if i < 0 {
		i, *t = len(*t), append(*t, trouble{promise: promise, what: what})
	}
	known := &(*t)[i]
	if known.clients++; known.clients <= maxStories {
		known.stories = append(known.stories, story())
	}
}

func (t tally) report(v *judge.Violations) {
	for _, known := range t {
		v.Require(false, known.promise, "%d clients %s, such as\n%s", known.clients, known.what, strings.Join(known.stories, "\n"))
	}
}
