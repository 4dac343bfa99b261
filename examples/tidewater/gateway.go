package main

import (
	"context"
	"flag"
	"net"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/examples/tidewater/auth"
	"github.com/tidewater/relay/examples/tidewater/gateway"
	"github.com/tidewater/relay/fanout/backbone"
)

func runGateway(stopping context.Context, args []string) error {
	flags := flag.NewFlagSet("gateway", flag.ExitOnError)
	name := flags.String("name", "", "the gateway's `name`, as PONG reports it")
	host := flags.String("backbone", "", "the `IP` address of the backbone and the auth service")
	certFile := flags.String("cert", "", "a certificate `file`, which turns on TLS and WebSocket")
	keyFile := flags.String("key", "", "the certificate's key `file`")
	flags.DurationVar(&gateway.Listening.KeepAlive, "keepalive", 15*time.Second, "how long a client may be idle before it is probed")
	parseFlags(flags, args, "name", "backbone")

	// The server outlives the signal: it serves each connection until that has left.
	running, quit := context.WithCancel(context.Background())
	defer quit()
	started := context.AfterFunc(stopping, quit)
	server, err := gateway.New(running, *name, hostPort(*host, backbone.Port), hostPort(*host, auth.Port), backbone.Secret(logSecret))
	if !started() {
		return nil
	} else if err != nil {
		return err
	}
	listeners, err := listen(*certFile, *keyFile)
	if err != nil {
		return err
	}
	go relay.SaveWakeups(running)
	return serve(stopping, server, listeners)
}

// serve runs until stopping ends, and then hands every connection to this
// host's other workers, however long that takes.
func serve(stopping context.Context, server *gateway.Server, listeners []relay.Listener) error {
	group, stopping := errgroup.WithContext(stopping)
	for _, ln := range listeners {
		group.Go(func() error { return server.Serve(ln) })
		group.Go(func() error {
			defer ln.Close()
			<-stopping.Done()
			return ln.Retire(context.Background())
		})
	}
	return group.Wait()
}

func hostPort(host string, port int) string {
	return net.JoinHostPort(host, strconv.Itoa(port))
}
