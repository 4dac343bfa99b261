package judge

import (
	"fmt"
	"time"

	"github.com/tidewater/relay/server/lab/judge/capture"
)

// The limits that Relay promises.
const (
	StallLimit = 200 * time.Millisecond // at p99
	DrainLimit = 30 * time.Second
)

// A Promise is something that a run can fail to keep.
type Promise string

// Relay's promises.
const (
	ExactlyOnce    Promise = "exactly-once"    // each byte stream arrives once, whole and in order
	OneSender      Promise = "one-sender"      // at most one gateway sends for a connection at any moment
	AllOrNothing   Promise = "all-or-nothing"  // a handoff is never half done, and a drain leaves nothing behind
	NoResetOrFIN   Promise = "no-reset-or-fin" // the client keeps its socket and never logs in again
	FailStatic     Promise = "fail-static"     // nobody is declared dead too soon, and a mended fleet serves again
	NoCrash        Promise = "no-crash"        // no daemon or worker ends unless it is told to
	ShortStall     Promise = "short-stall"     // p99 stall is under StallLimit
	PromptRecovery Promise = "prompt-recovery" // a client waits no longer than the faults that it met, and TCP's backoff
	TimelyDrain    Promise = "timely-drain"    // a drain ends within DrainLimit, or the time it was given
)

// What a run must show for its passing to mean anything.
const (
	LoadReached Promise = "load-reached"
	Witnessed   Promise = "witnessed" // the connections were there, they moved, and a capture saw it all
)

// Timed reports whether the promise depends on the speed of the machine.
func (p Promise) Timed() bool {
	return p == ShortStall || p == TimelyDrain || p == LoadReached
}

// A Violation is a broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// Violations collects them.
type Violations []Violation

// Require adds a violation unless holds is true.
func (v *Violations) Require(holds bool, promise Promise, format string, args ...any) {
	if !holds {
		*v = append(*v, Violation{promise, fmt.Sprintf(format, args...)})
	}
}

func (v *Violations) requireNone(c Count, promise Promise, what string) {
	v.Require(c.N == 0, promise, "%d %s, as for %s", c.N, what, c.Example)
}

// Terms are what a run was asked to do.
type Terms struct {
	Connections    int     // on the source
	MayStay        int     // how many of them need not move
	BytesPerSecond float64 // of payload, to all clients together
	Lossy          bool    // the path loses packets by itself
}

// Judge checks the findings against every promise that they can speak to.
func Judge(f Findings, terms Terms) Violations {
	v := Violations{}
	v.checkClients(f.Clients, terms)
	v.checkStall("moved", f.Operation.Moved, f.Control.Moved, terms)
	v.checkStall("unmoved", f.Operation.Unmoved, f.Control.Unmoved, terms)
	v.checkStall("busy", f.Operation.Busy, f.Control.Busy, terms)
	v.checkStall("visiting", f.Operation.Visitors, f.Control.Visitors, terms)
	v.checkLoad("control", f.Control, terms)
	v.checkLoad("operation", f.Operation, terms)
	if f.Capture != nil {
		v.checkCapture(*f.Capture, f.Clients)
	}
	return v
}

func (v *Violations) checkClients(c Clients, terms Terms) {
	v.requireNone(c.Wrong, ExactlyOnce, "deliveries were wrong")
	v.requireNone(c.Missing, ExactlyOnce, "deliveries never arrived")
	v.requireNone(c.Repeated, ExactlyOnce, "deliveries were repeated or out of order")
	v.requireNone(c.Resets, NoResetOrFIN, "connections were reset")
	v.requireNone(c.FINs, NoResetOrFIN, "connections were closed by the server")
	v.requireNone(c.Broken, AllOrNothing, "connections timed out or broke")
	v.Require(c.ExtraLogins <= 0, NoResetOrFIN, "the auth service served %d logins that no client asked for", c.ExtraLogins)
	v.Require(c.ExtraLogins >= 0, Witnessed, "the auth service never saw %d logins", -c.ExtraLogins)
	v.Require(c.OnSource >= terms.Connections, Witnessed, "the source held %d connections, not %d", c.OnSource, terms.Connections)
	v.Require(c.Moved+terms.MayStay >= max(c.OnSource, 1), Witnessed, "%d connections moved, of %d on the source", c.Moved, c.OnSource)
}

func (v *Violations) checkStall(group string, operation, control Spread, terms Terms) {
	limit := InMilliseconds(StallLimit)
	if terms.Lossy {
		limit += control.P99
	}
	v.Require(operation.P99 < limit, ShortStall, "p99 stall of %s connections was %.1f ms, against a limit of %.1f ms and a control of %.1f ms",
		group, operation.P99, limit, control.P99)
}

// loadMargin allows for deliveries that are in flight as a window ends.
const loadMargin = 0.95

func (v *Violations) checkLoad(name string, w Window, terms Terms) {
	want := max(float64(w.Offered.Bytes), terms.BytesPerSecond*w.Seconds)
	v.Require(float64(w.Achieved.Bytes) >= loadMargin*want, LoadReached,
		"%d bytes were delivered in the %s window, of %.0f", w.Achieved.Bytes, name, want)
}

func (v *Violations) checkCapture(s capture.Summary, c Clients) {
	v.CheckCapture(s)
	v.Require(s.Moved >= c.Moved, Witnessed, "the capture saw %d connections change sender, of %d that moved", s.Moved, c.Moved)
}

// CheckCapture adds the promises that a capture shows to be broken.
func (v *Violations) CheckCapture(s capture.Summary) {
	for _, b := range s.Breaches {
		promise := OneSender
		if b.Rule == capture.SentReset || b.Rule == capture.EarlyFIN {
			promise = NoResetOrFIN
		}
		v.Require(false, promise, "%s, on %d connections, such as %s", b.Rule, b.Connections, b.Example)
	}
	v.Require(s.Dropped == 0, Witnessed, "the capture dropped %d packets", s.Dropped)
}
