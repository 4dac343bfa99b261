package main

import (
	"fmt"
	"net"
	"net/http"

	"github.com/tidewater/relay/proxy/internal/api"
)

// A metricsServer with no address serves nothing.
type metricsServer struct {
	address string
	server  *http.Server
}

func serveMetrics(address string) (*metricsServer, error) {
	if address == "" {
		return new(metricsServer), nil
	}
	ln, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("metrics: %w; each worker needs an address of its own", err)
	}
	return &metricsServer{address, api.ServeMetrics(ln)}, nil
}

func (m *metricsServer) close() {
	if m.server != nil {
		_ = m.server.Close()
	}
}
