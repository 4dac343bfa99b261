package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/relaytest"
)

func TestARouterThatCannotExitMakesItsStreamAgain(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	context.AfterFunc(ctx, func() { backend.Close() })
	own := ownNATS(t, func(*server.Options) {}).ClientURL()
	cmd := exec.Command(os.Args[0], "--backend", "http://"+backend.Addr().String(), "--listen", "127.0.0.1:0", "--publish=", "--nats", own, "--route", "--backend-timeout", "1h")
	cmd.Env = append(os.Environ(), asProgram+"=1")
	client, err := net.Dial("tcp", relaytest.New(t).Start(cmd).Addr().String())
	check(t, err)
	defer client.Close()
	fmt.Fprint(client, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	unanswered, err := backend.Accept()
	check(t, err)
	defer unanswered.Close()

	nc, err := nats.Connect(own, nats.Timeout(time.Minute))
	check(t, err)
	defer nc.Close()
	js, err := jetstream.New(nc)
	check(t, err)
	check(t, js.DeleteStream(ctx, "fanout"))
	_, err = backbone.NewClient(ctx, own).Publish(ctx, backbone.Publication{ID: "1", Topic: "news"})
	check(t, err)
}
