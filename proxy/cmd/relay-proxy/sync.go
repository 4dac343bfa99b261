package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	monitorTimeout = 2 * time.Second
	streamName     = "fanout" // as package backbone has it
)

// monitorPort is where NATS usually reports its settings. Its clients' port does not.
var monitorPort = "8222"

var errNoSync = errors.New("a power loss would take messages that it has confirmed: set jetstream { sync_interval: always } on every server")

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
		addr, id := nc.ConnectedAddr(), nc.ConnectedServerId()
		nc.Close()
		switch syncs, err := askMonitor(ctx, addr, id); {
		case err == nil && !syncs:
			return fmt.Errorf("the NATS at %s does not sync, so %w", addr, errNoSync)
		case err != nil && !o.natsSyncs:
			unasked = fmt.Errorf("cannot ask the NATS at %s whether it syncs (%w). If not, %w. Then give it http_port: %s, or give this --nats-syncs", addr, err, errNoSync, monitorPort)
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

// askMonitor asks the server that has that ID, and serves clients at addr.
func askMonitor(ctx context.Context, addr, id string) (syncs bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, monitorTimeout)
	defer cancel()
	host, _, _ := net.SplitHostPort(addr)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+net.JoinHostPort(host, monitorPort)+"/jsz", nil)
	if err != nil {
		return false, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	var report struct {
		ID       string `json:"server_id"`
		Disabled bool
		Config   struct {
			SyncAlways bool `json:"sync_always"`
		}
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(&report); err != nil {
		return false, err
	} else if report.ID != id || report.Disabled {
		return false, errors.New("the server that answers is another, or is not the one that stores messages")
	}
	return report.Config.SyncAlways, nil
}
