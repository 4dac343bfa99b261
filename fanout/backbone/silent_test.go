package backbone_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestAMemberThatSaysNothingIsNotTheNextToBeDialled(t *testing.T) {
	t.Parallel()
	url, _ := runStock(t, stock(t, true))
	check(t, create(t, url))
	silent, err := net.Listen("tcp", backbonetest.Host().String()+":0")
	check(t, err)
	defer silent.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check(t, backbone.NewClient(ctx, "nats://"+silent.Addr().String()+","+url, nats.DontRandomize()).Ping(ctx))
}
