package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/door"
	"github.com/tidewater/relay/proxy/internal/servertls"
)

// openLog runs the log, or joins one.
func openLog(starting context.Context, o options) (log *backbone.Client, stop func(), err error) {
	if o.nats == "" {
		return runLog(starting, o)
	}
	credentials, err := o.credentials()
	if err != nil {
		return nil, nil, err
	}
	log = backbone.NewClient(context.Background(), o.nats, credentials...)
	if o.route {
		if err := createStream(starting, o, credentials); err != nil {
			return nil, nil, fmt.Errorf("set up the log at %s: %w", backbone.Redact(o.nats), err)
		}
	}
	if err := log.Check(starting); err != nil {
		return nil, nil, noLog(o, err)
	} else if !o.route {
		return log, func() {}, nil
	}
	return log, func() {}, log.Route(starting)
}

func createStream(starting context.Context, o options, credentials []nats.Option) error {
	nc, err := backbone.Connect(starting, o.nats, credentials...)
	if err != nil {
		return err
	}
	defer nc.Close()
	return backbone.CreateStream(starting, nc, o.retention, o.replicas)
}

// remakeStream does what a restart would, for a router that cannot exit.
func remakeStream(o options) {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	credentials, err := o.credentials()
	if err == nil {
		err = createStream(ctx, o, credentials)
	}
	if err != nil {
		slog.Error("cannot make the log's stream again; still trying", "error", err)
	}
}

func runLog(starting context.Context, o options) (log *backbone.Client, stop func(), err error) {
	server, err := backbone.Start(starting, o.logListen, o.dataDir, o.retention, backbone.RequireSecret(o.logSecret))
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, nil, fmt.Errorf("%w (to share another proxy's log, give --nats)", err)
	} else if err != nil {
		return nil, nil, err
	}
	return backbone.NewClient(context.Background(), server.Addr().String(), backbone.Secret(server.Secret())), server.Close, nil
}

// credentials are for the log that --nats names.
func (o options) credentials() ([]nats.Option, error) {
	// The embedded log is one server, with no users, certificate or need of a router.
	own := o.route || o.natsCredentials != "" || o.natsCA != "" || backbone.MayBeOwnNATS(o.nats)
	options := []nats.Option{nats.SetCustomDialer(&door.Dialer{Secret: []byte(o.logSecret), Strict: o.logSecret != "" && !own})}
	if o.natsCredentials != "" {
		text, err := servertls.ReadText(o.natsCredentials)
		if err != nil {
			return nil, err
		}
		options = append(options, nats.UserCredentialBytes(text))
	}
	if o.natsCA != "" {
		text, err := servertls.ReadText(o.natsCA)
		if err != nil {
			return nil, err
		}
		roots := x509.NewCertPool()
		if !roots.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("%s has no certificate in PEM", o.natsCA)
		}
		options = append(options, nats.Secure(&tls.Config{RootCAs: roots}))
	}
	return options, nil
}

func noLog(o options, err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no log answers at %s; if that NATS is your own, some proxy needs --route: %w", backbone.Redact(o.nats), err)
	}
	return fmt.Errorf("cannot use the log at %s: %w", backbone.Redact(o.nats), err)
}

// logUp asks at each scrape. Without the log, clients stay connected and hear nothing, which no other metric would show.
func logUp(log *backbone.Client) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "relay_proxy_log_up", Help: "1 if the message log answers, and can write."}, func() float64 {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		if log.Ping(ctx) != nil || log.CheckRoom(ctx) != nil {
			return 0
		}
		return 1
	})
}

var errLogReplaced = errors.New("the log has been replaced by an empty one, so clients have missed messages; they must reconnect")

// watchLog calls replaced if the log has gone, or is a new one, whose proxies would refuse this one's connections.
// It is the hub that ends the subscribers, as it does when the log is only older.
func watchLog(starting context.Context, log *backbone.Client, replaced func(created time.Time)) error {
	ours, err := log.Created(starting)
	if err != nil {
		return err
	}
	go func() {
		for range time.Tick(time.Second) {
			if created, err := log.Created(context.Background()); errors.Is(err, backbone.ErrNoStream) || err == nil && !created.Equal(ours) {
				time.Sleep(time.Second) // for the clients to be told why
				if replaced(created); err == nil {
					ours = created
				}
			}
		}
	}()
	return nil
}
