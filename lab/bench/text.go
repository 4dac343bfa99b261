package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/history"
	"github.com/tidewater/relay/server/lab/load/client"
	"github.com/tidewater/relay/server/lab/load/workload"
)

// WriteText writes the whole report for a person, ending in the headline.
func (r *Report) WriteText(w io.Writer) {
	r.write(w, r.writeRun, r.writeUsage, r.writeStall, r.writeClients, r.writeCost, r.writeVerdict)
}

// WriteBrief writes only what the clients saw.
func (r *Report) WriteBrief(w io.Writer) {
	r.write(w, r.writeStall, r.writeClients, r.writeVerdict)
}

func (r *Report) write(w io.Writer, sections ...func(io.Writer)) {
	for _, section := range sections {
		fmt.Fprintln(w)
		section(w)
	}
}

func (r *Report) writeRun(w io.Writer) {
	o, d := r.Options, r.Outcome
	fmt.Fprintf(w, "fleet     %d gateways of %d workers, %d fronts, steering skew %v\n", o.Fleet.Gateways, o.Fleet.Workers, o.Fleet.Fronts, o.Fleet.SteeringSkew)
	fmt.Fprintf(w, "path      round trip %v, jitter %v, loss %g%%\n", o.Path.RTT, o.Path.Jitter, o.Path.LossPercent)
	if !o.Shared {
		fmt.Fprintln(w, "cores     the gateways, the clients and the rest each have their own")
	}
	if o.echo() {
		fmt.Fprintf(w, "traffic   an echo every %v, through %s, with %d B of state", o.Workload.EchoEvery, o.Protocols[0], o.Fleet.StateSize)
	} else {
		fmt.Fprintf(w, "traffic   %s, %d topics, a mean %d B/s each in updates of about %d B", strings.Join(o.Protocols, "+"), o.Workload.Topics, o.Workload.Rate, o.Workload.Size)
	}
	for _, b := range o.Workload.Bursts() {
		fmt.Fprintf(w, "; %d times as fast from %.2f to %.2f s", workload.BurstFactor, b.From.Seconds(), b.To.Seconds())
	}
	fmt.Fprintf(w, "\nmethod    %s, %.2f s", o.Method, d.Seconds)
	if d.PoweredOff > 0 {
		fmt.Fprintf(w, ", powered off by %.2f s", d.PoweredOff)
	}
	if d.Reported.Moved > 0 {
		fmt.Fprintf(w, "; it reported %d moved, %d remaining, %d aborted, %.2f s", d.Reported.Moved, d.Reported.Remaining, d.Reported.Aborted, d.Reported.Seconds)
	}
	fmt.Fprintln(w)
}

func (r *Report) writeUsage(w io.Writer) {
	row := func(name, verb string, control, drain any) {
		fmt.Fprintf(w, "%-32s"+verb+verb+"\n", name, control, drain)
	}
	rates := func(name string, of func(judge.Window) history.Volume) {
		c, d := r.Control, r.Operation
		row("deliveries/s "+name, "%12.0f", float64(of(c).Deliveries)/c.Seconds, float64(of(d).Deliveries)/d.Seconds)
		row("payload MB/s "+name, "%12.2f", float64(of(c).Bytes)/1e6/c.Seconds, float64(of(d).Bytes)/1e6/d.Seconds)
	}
	row("", "%12s", "control", "drain")
	row("window, seconds", "%12.0f", r.Control.Seconds, r.Operation.Seconds)
	rates("offered", func(w judge.Window) history.Volume { return w.Offered })
	rates("achieved", func(w judge.Window) history.Volume { return w.Achieved })
	for _, label := range slices.Sorted(maps.Keys(r.ControlUsage.Cores)) {
		row("cores: "+label, "%12.2f", r.ControlUsage.Cores[label], r.OperationUsage.Cores[label])
	}
	row("stolen by the hypervisor, s", "%12.2f", r.ControlUsage.Stolen, r.OperationUsage.Stolen)
	if u := r.BurstUsage; u.Cores != nil {
		fmt.Fprintf(w, "cores in a burst of the control: source %.1f, other gateways %.1f, clients %.1f, backbone %.1f, machine %.1f\n",
			u.Sum(sourceRole), u.Sum("gateway"), u.Sum("load"), u.Sum("backbone"), u.Cores[meter.Machine])
	}
	for _, name := range meter.Counters {
		if control, ok := r.ControlUsage.Counters[name]; ok {
			row("clients: "+name, "%12d", control, r.OperationUsage.Counters[name])
		}
	}
}

func (r *Report) writeStall(w io.Writer) {
	fmt.Fprintf(w, "%-28s%12s%9s%9s%9s%9s%9s%10s\n", "stall, ms", "connections", "p50", "p90", "p99", "p99.9", "max", ">=200 ms")
	row := func(group, window string, s judge.Spread) {
		fmt.Fprintf(w, "%-20s%-8s%12d%9.1f%9.1f%9.1f%9.1f%9.1f%10d\n", group, window, s.Connections, s.P50, s.P90, s.P99, s.P999, s.Max, s.OverLimit)
	}
	pair := func(group string, drain, control judge.Spread) {
		if drain.Connections+control.Connections > 0 {
			row(group, "drain", drain)
			row("", "control", control)
		}
	}
	pair("moved", r.Operation.Moved, r.Control.Moved)
	pair("unmoved", r.Operation.Unmoved, r.Control.Unmoved)
	pair("busy", r.Operation.Busy, r.Control.Busy)
	pair("visitors", r.Operation.Visitors, r.Control.Visitors)
	if r.Clients.Gap.Connections > 0 {
		row("gap in service", "", r.Clients.Gap)
	}
	pair("generator lateness", r.Operation.Lateness, r.Control.Lateness)
	writeEachSecond(w, "worst delay", r.Timeline)
	writeEachSecond(w, "read lag", r.ReadLag)
	if r.Operation.Seconds > r.Control.Seconds {
		fmt.Fprintf(w, "The drain outlasted the control; for windows of equal length, run again with --window %.0fs.\n", r.Operation.Seconds)
	}
}

// writeEachSecond writes a timeline, from the start of the control.
func writeEachSecond(w io.Writer, name string, line []judge.Milliseconds) {
	fmt.Fprintf(w, "%s, by the second:", name)
	for second := range slices.Chunk(line, int(time.Second/client.Tick)) {
		fmt.Fprintf(w, " %.0f", slices.Max(second))
	}
	fmt.Fprintln(w)
}

func (r *Report) writeClients(w io.Writer) {
	c := r.Clients
	fmt.Fprintf(w, "connections  %d on %s and %d elsewhere; %d moved; %d proved alive at the end\n", c.OnSource, source, c.Bystanders, c.Moved, c.Alive)
	if c.Busy > 0 {
		fmt.Fprintf(w, "busy         %d more, with a message every %v; %d moved\n", c.Busy, workload.BusyEvery, c.BusyMoved)
	}
	if r.Killed != nil {
		r.Killed.write(w)
	}
	if c.Visits > 0 {
		fmt.Fprintf(w, "visitors     %d came and went; %d moved meanwhile\n", c.Visits, c.VisitsMoved)
	}
	fmt.Fprintf(w, "endings      %d resets, %d FINs, %d broken; %d extra logins\n", c.Resets.N, c.FINs.N, c.Broken.N, c.ExtraLogins)
	fmt.Fprintf(w, "deliveries   %d wrong, %d missing, %d repeated\n", c.Wrong.N, c.Missing.N, c.Repeated.N)
	r.writeBackend(w)
	if c.Gap.Connections > 0 {
		fmt.Fprintf(w, "reconnects   %d logins, %d messages lost\n", r.Logins, c.Lost)
	}
	if s := r.Capture; s != nil {
		fmt.Fprintf(w, "capture      %d segments of %d connections; %d changed sender; %d rules broken; %d packets dropped\n",
			s.Segments, s.Connections, s.Moved, len(s.Breaches), s.Dropped)
	}
}

func (r *Report) writeCost(w io.Writer) {
	peaks := r.OperationUsage.PeakMB
	fmt.Fprintf(w, "peak memory  agent %.0f MB, worker %.0f MB\n", max(peaks["source/relay"], peaks["gateway/relay"]), max(peaks["source/tidewater"], peaks["source/echo"], peaks["source/relay-proxy"], peaks["source/relay-lab"], peaks["source/python3"]))
	fmt.Fprintf(w, "a delivery   %.1f µs of the gateways' CPU, %.1f of the clients'", r.Cost.Delivery, r.Cost.ClientDelivery)
	if r.Cost.Floor > 0 {
		fmt.Fprintf(w, "; %.2f times the floor of %.1f", r.Cost.Delivery/r.Cost.Floor, r.Cost.Floor)
	}
	fmt.Fprintln(w)
	if r.Cost.Move != nil {
		fmt.Fprintf(w, "a move       %.0f µs of CPU", r.Cost.WholeMove())
		for _, label := range slices.Sorted(maps.Keys(r.Cost.Move)) {
			fmt.Fprintf(w, ", %s %.0f", label, r.Cost.Move[label])
		}
		fmt.Fprintln(w)
	}
	r.writeHandoffs(w)
	if r.Clients.Moved > 0 && methods[r.Options.Method].moves {
		fmt.Fprintf(w, "pace         %.1f µs a connection; %d client timeouts and loss probes (control %d)\n",
			1e6*r.Outcome.Seconds/float64(r.Clients.Moved), r.OperationUsage.Timeouts(), r.ControlUsage.Timeouts())
	}
}

func (r *Report) writeVerdict(w io.Writer) {
	for _, v := range r.Violations {
		fmt.Fprintf(w, "VIOLATED %s: %s\n", v.Promise, v.Detail)
	}
	fmt.Fprintln(w, r.Headline())
}
