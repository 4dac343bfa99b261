// Package fleet drives a lab as any script could: through the relay program's
// documented commands, and nothing else. So the bench can measure an older build too.
package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/lab"
)

// A Fleet is a lab, by name.
type Fleet struct {
	Relay string // the program
	Tools string // the relay program that runs the clients, if Relay is an older build
	Name  string
	Env   []string // for every command, and so for the daemons that they start
}

// Up starts the lab. Call Down whether or not it succeeds.
func (f Fleet) Up(ctx context.Context, options lab.Options) error {
	return f.run(ctx, nil, nil, append([]string{"lab", "up"}, options.Flags()...)...)
}

// Status describes the lab.
func (f Fleet) Status(ctx context.Context) (status lab.Status, err error) {
	err = f.run(ctx, &status, nil, "lab", "status", "--json")
	return status, err
}

// Down removes the lab. Ctrl-C does not reach it.
func (f Fleet) Down() error {
	cmd := f.Command(context.Background(), "lab", "down")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("relay lab down --name %s: %w: %s", f.Name, err, out)
	}
	return nil
}

// Client prepares to run a process of the load on a node.
func (f Fleet) Client(node string) *exec.Cmd { return f.Tool(node, "bench-client") }

// Tool prepares to run one of the lab's hidden commands on a node.
func (f Fleet) Tool(node, command string) *exec.Cmd {
	return f.Exec(node, cmp.Or(f.Tools, f.Relay), "lab", command)
}

// Exec prepares to run any program on a node.
func (f Fleet) Exec(node string, argv ...string) *exec.Cmd {
	return f.Command(context.Background(), append([]string{"lab", "exec", node, "--"}, argv...)...)
}

// Fault runs "relay lab fault".
func (f Fleet) Fault(ctx context.Context, args ...string) error {
	return f.run(ctx, nil, nil, append([]string{"lab", "fault"}, args...)...)
}

// Shape runs "relay lab shape".
func (f Fleet) Shape(ctx context.Context, node string, flags ...string) error {
	return f.run(ctx, nil, nil, append([]string{"lab", "shape", node}, flags...)...)
}

// Dead gives an operator's word that a gateway's host is off.
func (f Fleet) Dead(ctx context.Context, gateway string) error {
	return f.run(ctx, nil, nil, "dead", gateway)
}

// A Gateway is what "relay status" says of one.
type Gateway struct {
	Name        string `json:"name"`
	State       string `json:"state"`
	Trouble     string `json:"trouble"`
	Connections int    `json:"connections"`
	Buckets     int    `json:"buckets"`
}

// Gateways runs "relay status".
func (f Fleet) Gateways(ctx context.Context) ([]Gateway, error) {
	var status struct{ Gateways []Gateway }
	err := f.run(ctx, &status, nil, "status", "--json")
	return status.Gateways, err
}

// Kill cuts a node's power.
func (f Fleet) Kill(ctx context.Context, node string) error {
	return f.Fault(ctx, "kill", node)
}

// A Path is the network between a client and the fleet.
type Path struct {
	RTT         time.Duration `json:"rtt_ns"`
	Jitter      time.Duration `json:"jitter_ns"`
	LossPercent float64       `json:"loss_percent"`
}

// SetPath puts a client node behind path.
func (f Fleet) SetPath(ctx context.Context, node string, path Path) error {
	if path == (Path{}) {
		return nil
	}
	return f.run(ctx, nil, nil, "lab", "wan", node,
		"--rtt", path.RTT.String(), "--jitter", path.Jitter.String(), "--loss", fmt.Sprintf("%g%%", path.LossPercent))
}

// An Outcome is what drain and move report.
type Outcome struct {
	Moved     int     `json:"moved"`
	Remaining int     `json:"remaining"`
	Aborted   int     `json:"aborted"`
	Seconds   float64 `json:"seconds"`
}

// Drain drains a gateway, flat out if within is 0. It shows the command's
// progress on progress, unless that is nil.
func (f Fleet) Drain(ctx context.Context, gateway string, within time.Duration, progress io.Writer) (outcome Outcome, err error) {
	args := []string{"drain", gateway, "--json"}
	if within > 0 {
		args = append(args, "--within", within.String())
	}
	err = f.run(ctx, &outcome, progress, args...)
	return outcome, err
}

// DrainBy drains a gateway whose power is to go off after the deadline.
func (f Fleet) DrainBy(ctx context.Context, gateway string, deadline time.Duration, progress io.Writer) (outcome Outcome, err error) {
	err = f.run(ctx, &outcome, progress, "drain", gateway, "--json", "--deadline", deadline.String())
	return outcome, err
}

// DrainAllBy is DrainBy for several names, or for --zone and a zone.
func (f Fleet) DrainAllBy(ctx context.Context, deadline time.Duration, what ...string) (outcome Outcome, err error) {
	var progress strings.Builder
	if err = f.run(ctx, &outcome, &progress, append([]string{"drain", "--json", "--deadline", deadline.String()}, what...)...); err != nil {
		_, why, _ := strings.Cut(progress.String(), "relay: ")
		err = fmt.Errorf("relay drain: %s", cmp.Or(strings.TrimSpace(why), err.Error()))
	}
	return outcome, err
}

// Rebalance evens out the gateways that are serving.
func (f Fleet) Rebalance(ctx context.Context) error { return f.run(ctx, nil, nil, "rebalance") }

// Targets returns the gateways that a dry run would drain one to.
func (f Fleet) Targets(ctx context.Context, gateway string) ([]string, error) {
	var report struct{ Targets []string }
	err := f.run(ctx, &report, nil, "drain", gateway, "--dry-run", "--json")
	return report.Targets, err
}

// Undrain lets hosts serve again.
func (f Fleet) Undrain(ctx context.Context, hosts ...string) error {
	return f.run(ctx, nil, nil, append([]string{"undrain"}, hosts...)...)
}

// Move moves about count connections.
func (f Fleet) Move(ctx context.Context, from, to string, count int) error {
	return f.run(ctx, nil, nil, "move", "--from", from, "--to", to, "--count", strconv.Itoa(count), "--json")
}

// Shed moves about count connections to the least loaded gateways.
func (f Fleet) Shed(ctx context.Context, from string, count int) (outcome Outcome, err error) {
	err = f.run(ctx, &outcome, nil, "move", "--from", from, "--count", strconv.Itoa(count), "--json")
	return outcome, err
}

// Rekey runs "relay rekey".
func (f Fleet) Rekey(ctx context.Context) error { return f.run(ctx, nil, nil, "rekey") }

// Remove runs "relay remove" for a gateway.
func (f Fleet) Remove(ctx context.Context, gateway string) error {
	return f.run(ctx, nil, nil, "remove", "--role", "gateway", gateway)
}

// run runs a command. It decodes its output into result, if that is not nil,
// even when the command fails.
func (f Fleet) run(ctx context.Context, result any, progress io.Writer, args ...string) error {
	var stderr strings.Builder
	cmd := f.Command(ctx, args...)
	if cmd.Stderr = progress; progress == nil {
		cmd.Stderr = &stderr
	}
	out, err := cmd.Output()
	if result != nil && (err == nil || len(out) > 0) {
		err = errors.Join(err, json.Unmarshal(out, result))
	}
	if err != nil {
		return errors.Join(ctx.Err(), fmt.Errorf("relay %s: %w %s", strings.Join(args, " "), err, strings.TrimSpace(stderr.String())))
	}
	return nil
}

// Command prepares to run the relay program on this lab.
func (f Fleet) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, f.Relay, args...)
	cmd.Env = slices.Concat(os.Environ(), f.Env, []string{"RELAY_LAB=" + f.Name})
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 30 * time.Second
	return cmd
}
