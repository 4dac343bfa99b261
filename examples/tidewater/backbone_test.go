package main

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestABackboneRefusesStrangers(t *testing.T) {
	defer func(old string) { logSecret = old }(logSecret)
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir()) // for the log's note
	for _, logSecret = range []string{"", "sesame"} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		host, ended := backbonetest.Host(), make(chan error)
		go func() { ended <- runBackbone(ctx, []string{"--addr", host.String(), "--data-dir", t.TempDir()}) }()
		addr := netip.AddrPortFrom(host, backbone.Port).String()
		errMember := backbone.NewClient(ctx, addr, backbone.Secret(logSecret)).Ping(ctx)
		nc, errStranger := nats.Connect(addr, nats.Timeout(time.Minute))
		nc.Close()
		cancel()
		if err := <-ended; err != nil || errMember != nil || !errors.Is(errStranger, nats.ErrAuthorization) {
			t.Errorf("with the secret %q, it ended with %v; a member got %v, and a stranger %v", logSecret, err, errMember, errStranger)
		}
	}
}
