package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewater/relay/examples/tidewater/auth"
	"github.com/tidewater/relay/examples/tidewater/scores"
	"github.com/tidewater/relay/fanout/backbone"
)

// logSecret is the same for the backbone and every gateway.
var logSecret = os.Getenv("TIDEWATER_SECRET")

// admission leaves the log open for lab/machines, whose workers have no secret. Its scripts
// are known by the list of machines in $FLEET, and by the subnet that they make.
func admission(addr netip.Addr) []backbone.Option {
	fleet := os.Getenv("FLEET")
	_, err := os.Stat(filepath.Join(fleet, "machines"))
	if logSecret != "" || fleet == "" || err != nil || !netip.MustParsePrefix("198.18.0.0/24").Contains(addr) {
		return []backbone.Option{backbone.RequireSecret(logSecret)}
	}
	slog.Warn("anybody in this lab can read and forge every message")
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
	if errors.Is(err, backbone.ErrNoSecret) {
		return fmt.Errorf("%w: set $TIDEWATER_SECRET", err)
	} else if err != nil {
		return err
	}
	defer server.Close()
	go scores.Play(ctx, backbone.NewClient(ctx, server.Addr().String(), backbone.Secret(logSecret)))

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
