package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/load/client"
	"github.com/tidewater/relay/server/lab/machines"
)

func newLoadCommand() *cobra.Command {
	var l machines.Load
	var sources []string
	var start int64
	cmd := &cobra.Command{
		Use:   "load FILE",
		Short: "Run this machine's checked clients against a fleet on other machines",
		Long: `Load saves what its clients saw in FILE, for 'relay lab judge'. A subscriber that loses its
connection makes another. Ctrl-C ends the traffic early. See docs/lab/machines.md.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, text := range sources {
				addr, err := netip.ParseAddr(text)
				if err != nil {
					return cli.BadUsage(err)
				}
				l.Sources = append(l.Sources, addr)
			}
			if w := l.Workload; l.For > client.MaxRun || min(w.Topics, w.Rate, w.Size, int(w.Round/time.Second)) < 1 || l.Share < 0 || l.Share > 255 {
				return cli.BadUsage(fmt.Errorf("the traffic must be positive and last at most %v, and --share must be from 0 to 255", client.MaxRun))
			}
			l.ServerName, l.Rejoin = lab.ServerName, true
			l.Start = func() time.Time { return awaitStart(start, args[0]+".start") }
			return runLoad(cmd.Context(), l, args[0])
		},
	}
	f := cmd.Flags()
	f.TextVar(&l.VIP4, "vip4", l.VIP4, "the service's IPv4 `address`")
	f.TextVar(&l.VIP6, "vip6", l.VIP6, "its IPv6 `address`, if a source is IPv6")
	f.TextVar(&l.Backbone, "backbone", l.Backbone, "the `address` of the auth service, and of a Tidewater server for the publishers")
	f.StringSliceVar(&sources, "source", nil, "this machine's `addresses`")
	f.StringVar(&l.CAFile, "ca", "", "the `file` with the authority of the service's certificate")
	f.IntVar(&l.Share, "share", 0, "a number that no other machine's load has")
	f.Int64Var(&start, "start", 0, "when the traffic starts, in seconds since 1970; clients connect at once. By default they then wait for FILE.start to hold that time")
	f.DurationVar(&l.Workload.Quiet, "quiet", 0, "subscribers follow no topic, and send only a PING this often")
	f.IntVar(&l.Retries, "retries", 0, "how often a client may fail to log in at first, and dial again")
	f.DurationVar(&l.For, "for", time.Minute, "how long it runs")
	f.IntVar(&l.Connections, "connections", 1000, "subscribers, which stay")
	f.IntVar(&l.Busy, "busy", 0, "clients besides, which each send every 10 ms")
	f.Float64Var(&l.Churn, "churn", 0, "visitors a second")
	f.StringSliceVar(&l.Protocols, "protocols", []string{"tcp", "tls", "ws"}, "the ways to reach Tidewater")
	f.DurationVar(&l.Patience, "patience", 2*time.Minute, "how long a client waits for what it is owed")
	f.Uint64Var(&l.Workload.Seed, "seed", 1, "decides all of the traffic")
	f.IntVar(&l.Workload.Topics, "topics", 500, "topics that this machine's subscribers follow")
	f.IntVar(&l.Workload.Rate, "rate", 100, "bytes a second for each subscriber")
	f.IntVar(&l.Workload.Size, "size", 500, "the mean size of an update")
	f.DurationVar(&l.Workload.Round, "round", 10*time.Second, "the traffic repeats after this long, and each subscriber sends a request at least as often")
	for _, name := range []string{"vip4", "backbone", "source"} {
		_ = cmd.MarkFlagRequired(name) // fails only for an unknown flag
	}
	return cmd
}

// awaitStart returns start, or if that is zero, what the file comes to hold. Nobody knows beforehand how long millions take to connect.
func awaitStart(start int64, path string) time.Time {
	for ; start == 0; time.Sleep(100 * time.Millisecond) {
		text, _ := os.ReadFile(path) // it is not there yet
		_, _ = fmt.Sscanf(string(text), "%d\n", &start)
	}
	return time.Unix(start, 0)
}

func runLoad(ctx context.Context, l machines.Load, path string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	process := func() *exec.Cmd {
		cmd := exec.Command(self, "bench-client")
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for us alone
		return cmd
	}
	seen, err := l.Run(context.WithoutCancel(ctx), process, ctx.Done(), os.Stderr)
	if err == nil {
		err = seen.Write(file)
	}
	return errors.Join(err, file.Close())
}
