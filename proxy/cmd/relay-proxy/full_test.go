package main

import (
	"testing"

	"github.com/nats-io/nats.go/jetstream"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestAFullLogIsNotUp(t *testing.T) {
	addr := backbonetest.Start(t, 1<<20)
	log, registry := backbone.NewClient(t.Context(), addr), prometheus.NewRegistry()
	_, err := log.Publish(t.Context(), backbone.Publication{Payload: make([]byte, 100_000)})
	check(t, err)
	nc, err := backbone.Connect(t.Context(), addr)
	check(t, err)
	js, err := jetstream.New(nc)
	check(t, err)
	stream, err := js.Stream(t.Context(), "fanout")
	check(t, err)
	config := stream.CachedInfo().Config
	config.Metadata["fanout.ceiling"] = "100000"
	_, err = js.UpdateStream(t.Context(), config)
	check(t, err)
	registry.MustRegister(logUp(log))
	families, err := registry.Gather()
	if check(t, err); families[0].GetMetric()[0].GetGauge().GetValue() != 0 {
		t.Error("log_up is 1")
	}
}
