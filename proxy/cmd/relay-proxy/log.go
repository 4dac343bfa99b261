package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/door"
)

// openLog runs the log, or joins one.
func openLog(starting context.Context, o options) (log *backbone.Client, stop func(), err error) {
	if o.nats == "" {
		return runLog(starting, o)
	}
	credentials := o.credentials()
	log = backbone.NewClient(context.Background(), o.nats, credentials...)
	if !o.route {
		return log, func() {}, nil
	}
	nc, err := nats.Connect(o.nats, credentials...)
	if err != nil {
		return nil, nil, err
	}
	defer nc.Close()
	if err := backbone.CreateStream(starting, nc, backbone.DefaultRetention, o.replicas, backbone.AssumeSync); err != nil { // checkSync has judged the rest
		return nil, nil, fmt.Errorf("create the log's stream: %w", err)
	}
	return log, func() {}, log.Route(starting)
}

// needsKeyFile is in the directory of every log but one that an earlier release made, and that has been open ever since.
const needsKeyFile = "needs-key"

// predatesKeys is true of such a log. To refuse it would stop a fleet that was set up by the guide, at its log's next restart.
func predatesKeys(dataDir string) bool {
	_, data := os.Stat(filepath.Join(dataDir, "jetstream"))
	_, mark := os.Stat(filepath.Join(dataDir, needsKeyFile))
	return data == nil && errors.Is(mark, os.ErrNotExist)
}

func runLog(starting context.Context, o options) (log *backbone.Client, stop func(), err error) {
	open := len(o.Secret) == 0 && !o.logListen.Addr().IsLoopback()
	if !open || o.openLog {
		if err := errors.Join(os.MkdirAll(o.dataDir, 0o750), os.WriteFile(filepath.Join(o.dataDir, needsKeyFile), nil, 0o600)); err != nil {
			slog.Warn("cannot record that the log needs a key", "error", err)
		}
	}
	if open {
		slog.Warn("anybody who can reach the log can read and forge every message: give it and the proxies $"+secretVariable, "address", o.logListen)
	}
	ln, err := door.Listen(o.logListen, o.Secret)
	if err != nil {
		return nil, nil, fmt.Errorf("start the log: %w (to share another proxy's log, give --nats)", err)
	}
	server, err := backbone.Start(starting, o.logListen, o.dataDir, backbone.DefaultRetention, backbone.Behind(ln))
	if err != nil {
		return nil, nil, err
	}
	addr := server.Addr().String()
	return backbone.NewClient(context.Background(), addr, proving(o.Secret, addr, o.dataDir, true)...), server.Close, nil
}

// credentials are for the log that --nats names.
func (o options) credentials() []nats.Option {
	if o.natsCredentials != "" {
		return []nats.Option{nats.UserCredentials(o.natsCredentials)}
	}
	// The embedded log is one server, with no users, certificate or need of a router. Any other can prove nothing.
	own := o.route || strings.ContainsAny(o.nats, ",@") || strings.Contains(o.nats, "tls://")
	return proving(o.Secret, o.nats, o.dataDir, !own && !o.openLog)
}

// proving has a proxy and its log prove the secret to each other. One that is reached by WebSocket is the operator's own.
func proving(secret []byte, servers, dataDir string, strict bool) []nats.Option {
	switch {
	case strings.Contains(servers, "ws://") || strings.Contains(servers, "wss://"), len(secret) == 0 && strings.Contains(servers, "tls://"):
		return nil
	case len(secret) == 0:
		return []nats.Option{nats.SetCustomDialer(new(door.Dialer))}
	}
	name := sha256.Sum256([]byte(servers))
	return []nats.Option{nats.SetCustomDialer(&door.Dialer{Secret: secret, Strict: strict, Memory: filepath.Join(dataDir, fmt.Sprintf("proved-%x", name[:8]))})}
}

// logUp asks at each scrape. Without the log, clients stay connected and hear nothing, which no other metric would show.
func logUp(log *backbone.Client) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "relay_proxy_log_up", Help: "1 if the message log answers, and can write."}, func() float64 {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		if log.Ping(ctx) != nil {
			return 0
		}
		return 1
	})
}

var errLogReplaced = errors.New("the log has been replaced by an empty one, so clients have missed messages; they must reconnect")

// watchLog calls replaced if the log has gone, or is a new one, whose proxies would refuse this one's connections.
// It is the hub that ends the subscribers, as it does when the log is only older.
func watchLog(starting context.Context, log *backbone.Client, replaced func()) error {
	if _, err := log.Head(starting); err != nil { // it waits for somebody to make the stream
		return err
	}
	ours, err := log.Created(starting)
	if err != nil {
		return err
	}
	go func() {
		for range time.Tick(time.Second) {
			if created, err := log.Created(context.Background()); errors.Is(err, backbone.ErrNoStream) || err == nil && !created.Equal(ours) {
				time.Sleep(time.Second) // for the clients to be told why
				replaced()
			}
		}
	}()
	return nil
}
