package main

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater/relay/fanout/backbone"
)

// openLog runs the log, or joins one.
func openLog(starting context.Context, o options) (log *backbone.Client, stop func(), err error) {
	token := logToken(o.Secret)
	if o.nats == "" {
		if token == "" && !o.logListen.Addr().IsLoopback() {
			slog.Warn("anybody who can reach the log can read and forge every message: give it and the proxies $"+secretVariable, "address", o.logListen)
		}
		server, err := backbone.Start(starting, o.logListen, o.dataDir, backbone.DefaultRetention, backbone.RequireToken(token))
		if err != nil {
			return nil, nil, fmt.Errorf("%w (to share another proxy's log, give --nats)", err)
		}
		return backbone.NewClient(context.Background(), server.Addr().String(), nats.Token(token)), server.Close, nil
	}
	var credentials []nats.Option
	if o.natsCredentials != "" {
		credentials = append(credentials, nats.UserCredentials(o.natsCredentials))
	} else if token != "" {
		credentials = append(credentials, nats.Token(token))
	}
	log = backbone.NewClient(context.Background(), o.nats, credentials...)
	if !o.route {
		return log, func() {}, nil
	}
	nc, err := nats.Connect(o.nats, credentials...)
	if errors.Is(err, nats.ErrAuthorization) { // as the client does
		nc, err = nats.Connect(o.nats, append(credentials, nats.Token(""))...)
	}
	if err != nil {
		return nil, nil, err
	}
	defer nc.Close()
	if err := backbone.CreateStream(starting, nc, backbone.DefaultRetention, o.replicas); err != nil {
		return nil, nil, fmt.Errorf("create the log's stream: %w", err)
	}
	return log, func() {}, log.Route(starting)
}

// logToken opens the log to those who know the secret, and does not give that away.
func logToken(secret []byte) string {
	if len(secret) == 0 {
		return ""
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("relay-proxy log"))
	return hex.EncodeToString(mac.Sum(nil))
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
