package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout/backbone"
)

const streamName = "fanout" // as package backbone has it

var errNoSync = backbone.ErrNoSync

// checkSync refuses a NATS of the operator's own if a server that is up does not sync a message before it confirms it.
// One that cannot be asked is refused only for a new log: a monitoring port must not keep a fleet's routers from restarting.
func checkSync(ctx context.Context, o options) error {
	var unreachable, unasked error
	reached := false
	for server := range strings.SplitSeq(o.nats, ",") {
		nc, err := nats.Connect(server, o.credentials()...)
		if err != nil { // a cluster must be able to start with a member down
			unreachable = err
			continue
		}
		reached = true
		addr := nc.ConnectedAddr()
		syncs, err := backbone.Syncs(ctx, nc)
		switch nc.Close(); {
		case err == nil && !syncs:
			return fmt.Errorf("the NATS at %s does not sync, so %w", addr, errNoSync)
		case err != nil && !o.natsSyncs:
			unasked = fmt.Errorf("cannot ask the NATS at %s whether it syncs (%w). If not, %w. Then give it http_port: %d, or give this --nats-syncs", addr, err, errNoSync, backbone.MonitorPort)
		}
	}
	if !reached {
		return unreachable
	} else if unasked == nil {
		return nil
	}
	nc, err := nats.Connect(o.nats, o.credentials()...) // at random, so that one that is cut off does not fail every start
	if err != nil {
		return err
	}
	defer nc.Close()
	js, err := jetstream.New(nc)
	if err == nil {
		_, err = js.Stream(ctx, streamName)
	}
	if errors.Is(err, jetstream.ErrStreamNotFound) {
		return unasked
	} else if err != nil {
		return fmt.Errorf("look for the log's stream: %w", err)
	}
	slog.Warn("the log exists, so this goes on", "error", unasked)
	return nil
}
