package main

import (
	"context"
	"flag"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/examples/tidewater/auth"
	"github.com/tidewater/relay/examples/tidewater/scores"
	"github.com/tidewater/relay/fanout/backbone"
)

const tokenVariable = "TIDEWATER_TOKEN"

func token() nats.Option { return nats.Token(os.Getenv(tokenVariable)) }

// admission leaves the log open if other hosts need it and it has no token, as in the labs.
func admission(addr netip.Addr) []backbone.Option {
	if token := os.Getenv(tokenVariable); token != "" || addr.IsLoopback() {
		return []backbone.Option{backbone.RequireToken(token)}
	}
	slog.Warn("anybody who can reach the backbone can read and forge every message: give it and the gateways $" + tokenVariable)
	return []backbone.Option{backbone.AdmitAnybody()}
}

func runBackbone(ctx context.Context, args []string) error {
	var addr netip.Addr
	flags := flag.NewFlagSet("backbone", flag.ExitOnError)
	flags.TextVar(&addr, "addr", addr, "the `IP` address to listen on")
	dataDir := flags.String("data-dir", "", "the `directory` that messages are kept in")
	retention := flags.Int64("retention", backbone.DefaultRetention, "how many `bytes` of messages to keep")
	parseFlags(flags, args, "addr", "data-dir")

	server, err := backbone.Start(ctx, netip.AddrPortFrom(addr, backbone.Port), *dataDir, *retention, admission(addr)...)
	if err != nil {
		return err
	}
	defer server.Close()
	go scores.Play(ctx, backbone.NewClient(ctx, server.Addr().String(), token()))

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
