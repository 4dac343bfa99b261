// Package machines loads and judges a fleet on separate machines, which the scripts
// beside it build. Each client machine runs a load of its own, with its own topics and
// publishers, so no delay is measured across two clocks. See docs/lab/machines.md.
package machines

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os/exec"
	"time"

	"github.com/tidewater/relay/server/lab/load"
	"github.com/tidewater/relay/server/lab/load/client"
)

const (
	clientsPerShare = 1 << 24
	// censusLead is how long before the traffic each client learns where it is.
	censusLead = 20 * time.Second
)

// A Load is one client machine's traffic.
type Load struct {
	client.Config
	Share       int        // a number below 256 that no other machine's load has
	Backbone    netip.Addr // has the auth service, and a Tidewater server for the publishers alone
	Connections int
	Busy        int
	Churn       float64 // visitors a second
	// Start is asked, once all have connected, when the traffic starts. That is the same on every machine.
	Start func() time.Time
	For   time.Duration
}

// Run connects the clients, and runs the traffic until its time is up or stop is closed.
// process makes a command that calls client.Serve.
func (l Load) Run(ctx context.Context, process func() *exec.Cmd, stop <-chan struct{}, progress io.Writer) (seen Seen, err error) {
	if seen.LoginsBefore, err = l.logins(); err != nil {
		return seen, err
	}
	l.Workload.FirstTopic = l.Share * l.Workload.Topics
	l.PingGap = time.Millisecond
	if l.Workload.Quiet > 0 { // the last PINGs come only a little faster than the traffic's, and no client sends a keepalive
		l.PingGap, l.Rejoin = l.Workload.Quiet*2/3/load.QuietPerProcess, false
	}
	g := load.New(l.Config, load.Host{Command: process, Sources: l.Sources})
	defer g.Close()
	if err := l.connect(ctx, g, process, progress); err != nil {
		return seen, err
	}
	if err := l.begin(ctx, g, l.Start(), progress); err != nil {
		return seen, err
	}
	seen.Origin, seen.Round = time.Now().Add(-g.Now()), l.Workload.Round
	const notice = 3 * time.Second
	select {
	case <-stop:
	case <-time.After(l.For - notice - g.Now()):
	}
	if seen.Results, err = g.Finish(ctx, min(g.Now()+notice, l.For)); err != nil {
		return seen, err
	}
	seen.LoginsAfter, err = l.logins()
	return seen, err
}

func (l Load) connect(ctx context.Context, g *load.Generator, process func() *exec.Cmd, progress io.Writer) error {
	g.NumberFrom(l.Share * clientsPerShare)
	began := time.Now()
	for done := 0; done < l.Connections; done += load.Wave {
		if _, err := g.Subscribe(ctx, min(load.Wave, l.Connections-done)); err != nil {
			return err
		}
		fmt.Fprintf(progress, "Connected %d in %v.\n", min(done+load.Wave, l.Connections), time.Since(began).Round(time.Second))
	}
	if err := g.AddBusy(ctx, l.Busy); err != nil {
		return err
	}
	if l.Workload.Quiet > 0 {
		return nil
	}
	// No fault reaches the publishers' server, so a gap in a feed is the fault of the subscriber's gateway.
	newsroom := load.Host{Command: process, Sources: []netip.Addr{netip.IPv4Unspecified()}, Server: l.Backbone}
	if err := g.Publish(ctx, newsroom, min((l.Workload.Topics+31)/32, 8), ""); err != nil {
		return err
	}
	return g.Churn(ctx, l.Churn)
}

func (l Load) begin(ctx context.Context, g *load.Generator, start time.Time, progress io.Writer) error {
	if l.Workload.Quiet == 0 { // those are too many to ask in time, and are where they logged in
		time.Sleep(time.Until(start.Add(-censusLead)))
		census, err := g.PingAll(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintln(progress, "Connections:", census)
	}
	wait := time.Until(start.Add(-time.Second)) // the generator gives its processes that much notice
	if wait < 0 {
		return fmt.Errorf("the clients were ready %v too late for the start", -wait)
	}
	time.Sleep(wait)
	return g.Start(ctx, 0)
}

func (l Load) logins() (n int, err error) {
	const authPort = 8080
	patient := http.Client{Timeout: time.Minute}
	answer, err := patient.Get(fmt.Sprint("http://", netip.AddrPortFrom(l.Backbone, authPort), "/logins"))
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	_, err = fmt.Fscan(answer.Body, &n)
	return n, err
}
