package main

import (
	"github.com/tidewater/relay"
	"github.com/tidewater/relay/examples/tidewater/gateway"
)

func listen(_, _ string) ([]relay.Listener, error) {
	ln, err := relay.Listen("tcp", ":7001")
	return []relay.Listener{gateway.TCP(ln)}, err
}
