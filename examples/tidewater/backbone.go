package main

import (
	"context"
	"flag"
	"net/http"
	"net/netip"
	"os"
	"time"

	"github.com/tidewater/relay/examples/tidewater/auth"
	"github.com/tidewater/relay/examples/tidewater/scores"
	"github.com/tidewater/relay/fanout/backbone"
)

// logSecret is the same for the backbone and every gateway. Without it they have $RELAY_LOG_SECRET, or one that the backbone makes.
var logSecret = os.Getenv("TIDEWATER_SECRET")

func runBackbone(ctx context.Context, args []string) error {
	var addr netip.Addr
	flags := flag.NewFlagSet("backbone", flag.ExitOnError)
	flags.TextVar(&addr, "addr", addr, "the `IP` address to listen on")
	dataDir := flags.String("data-dir", "", "the `directory` that messages are kept in")
	retention := flags.Int64("retention", 0, "how many `bytes` of messages to keep (default 1 GiB, or what the log has)")
	parseFlags(flags, args, "addr", "data-dir")

	server, err := backbone.Start(ctx, netip.AddrPortFrom(addr, backbone.Port), *dataDir, *retention, backbone.RequireSecret(logSecret))
	if err != nil {
		return err
	}
	defer server.Close()
	go scores.Play(ctx, backbone.NewClient(ctx, server.Addr().String(), backbone.Secret(server.Secret())))

	logins := &http.Server{
		Addr:              netip.AddrPortFrom(addr, auth.Port).String(),
		Handler:           auth.NewService(),
		ReadHeaderTimeout: time.Minute,
	}
	context.AfterFunc(ctx, func() { logins.Close() })
	if err := logins.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}
