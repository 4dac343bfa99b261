package edges

import (
	"fmt"
	"io"

	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/judge"
)

// A Report has the result of relay-edge, and then HAProxy's if they were compared.
type Report struct {
	Options Options  `json:"options"`
	Results []Result `json:"results"`
}

// A Result is how one proxy did. The memory of relay-edge includes its agent's, and its CPU the front's too.
type Result struct {
	Name   string  `json:"name"`
	Rates  Rates   `json:"rates,omitzero"`
	NewKB  float64 `json:"new_kb_per_pair"`
	IdleKB float64 `json:"idle_kb_per_pair"`

	Control      judge.Window `json:"control"`
	Cores        float64      `json:"cpu_cores"` // meanwhile
	MachineCores float64      `json:"machine_cpu_cores"`

	Drain      judge.Window  `json:"drain"`
	Outcome    fleet.Outcome `json:"outcome"`
	DrainError string        `json:"drain_error,omitempty"`
	Clients    judge.Clients `json:"clients"`
	Stolen     float64       `json:"stolen_seconds"` // while CPU was being measured
}

func (r Result) messagesPerSecond() float64 {
	return float64(r.Control.Achieved.Deliveries) / r.Control.Seconds
}

func (r Result) badDeliveries() int {
	return r.Clients.Wrong.N + r.Clients.Missing.N + r.Clients.Repeated.N
}

// Err says whether relay-edge lost a client or a byte. Times are left to the reader.
func (report Report) Err() error {
	r := report.Results[0]
	if r.DrainError != "" {
		return fmt.Errorf("the drain of relay-edge failed: %s", r.DrainError)
	} else if r.Clients.Alive != report.Options.Pairs || r.badDeliveries() > 0 {
		return fmt.Errorf("behind relay-edge the clients saw %+v", r.Clients)
	}
	return nil
}

// WriteText writes a table.
func (report Report) WriteText(w io.Writer) {
	o := report.Options
	fmt.Fprintf(w, "\n%-32s", fmt.Sprint(o.Pairs, " pairs"))
	for _, r := range report.Results {
		fmt.Fprintf(w, "%11s", r.Name)
	}
	fmt.Fprintln(w)
	row := func(name string, digits int, of func(Result) float64) {
		fmt.Fprintf(w, "%-32s", name)
		for _, r := range report.Results {
			fmt.Fprintf(w, "%11.*f", digits, of(r))
		}
		fmt.Fprintln(w)
	}
	rate := func(name, each string, of func(Rates) Rate) {
		row(name, 0, func(r Result) float64 { return of(r.Rates).PerSecond })
		row("  CPU for "+each+", µs", 1, func(r Result) float64 { return 1e6 * of(r.Rates).Cores / of(r.Rates).PerSecond })
	}
	if o.Compare {
		rate("exchanges/s, one client", "each", func(r Rates) Rate { return r.Lone })
		rate(fmt.Sprintf("exchanges/s, %d clients", crowd), "each", func(r Rates) Rate { return r.Crowd })
		rate("download, MiB/s", "a MiB", func(r Rates) Rate { return r.Download })
		rate("upload, MiB/s", "a MiB", func(r Rates) Rate { return r.Upload })
		rate("new connections/s", "each", func(r Rates) Rate { return r.Connect })
	}
	row("memory for a new pair, kB", 1, func(r Result) float64 { return r.NewKB })
	row(fmt.Sprint("  once idle for ", idleTime), 1, func(r Result) float64 { return r.IdleKB })
	row("messages/s, open loop", 0, Result.messagesPerSecond)
	row("  CPU for each, µs", 1, func(r Result) float64 { return 1e6 * r.Cores / r.messagesPerSecond() })
	row("  the whole machine's cores", 1, func(r Result) float64 { return r.MachineCores })
	row("  p99 stall, ms", 0, func(r Result) float64 { return float64(r.Control.Moved.P99) })
	row("clients lost in the drain", 0, func(r Result) float64 { return float64(o.Pairs - r.Clients.Alive) })
	row("stolen time, s", 2, func(r Result) float64 { return r.Stolen })
	r := report.Results[0]
	stall := r.Drain.Moved
	fmt.Fprintf(w, "relay-edge moved %d in %.1f s, with %d handoffs aborted and %d bad deliveries\n", r.Outcome.Moved, r.Outcome.Seconds, r.Outcome.Aborted, r.badDeliveries())
	fmt.Fprintf(w, "its stall: p50 %.0f, p99 %.0f, p99.9 %.0f, max %.0f ms\n", stall.P50, stall.P99, stall.P999, stall.Max)
}
