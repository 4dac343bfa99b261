package backbone_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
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

type countingDialer struct{ atomic.Int32 }

func (d *countingDialer) Dial(network, addr string) (net.Conn, error) {
	d.Add(1)
	return net.Dial(network, addr)
}

// A cluster goes on giving its share of questions to a host that has lost power.
func TestAQuestionThatGoesToASilentHostIsRepeatedOnTheSameLink(t *testing.T) {
	t.Parallel()
	url, _ := runStock(t, stock(t, true))
	check(t, create(t, url))
	check(t, backbone.NewClient(t.Context(), url).Route(t.Context()))
	dials := new(countingDialer)
	client := backbone.NewClient(t.Context(), url, nats.SetCustomDialer(dials))
	nc, err := nats.Connect(url)
	check(t, err)
	defer nc.Close()
	silent, err := nc.QueueSubscribeSync("fanout.router", "routers")
	check(t, err)
	check(t, errors.Join(silent.AutoUnsubscribe(2), nc.Flush()))
	for dropped := 0; dropped < 2; dropped, _, _ = silent.Pending() {
		newHub(t, client)
	}
	if n := dials.Load(); n != 1 {
		t.Errorf("it took %d links", n)
	}
}
