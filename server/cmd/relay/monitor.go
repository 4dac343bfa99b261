package main

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/fanout/lobby"
	"github.com/tidewater/relay/server/internal/core/version"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
)

// monitorFlags say where a daemon serves its metrics and health.
type monitorFlags struct {
	addr netip.AddrPort // zero for nowhere
}

func (f *monitorFlags) register(cmd *cobra.Command, port uint16) {
	f.addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
	usage := fmt.Sprintf("the `address`, with or without a port, for /metrics, /healthz and /readyz; or off (default %v)", f.addr)
	cmd.Flags().Func("metrics", usage, func(s string) (err error) {
		f.addr, err = parseMonitorAddr(s, port)
		return err
	})
}

func parseMonitorAddr(s string, port uint16) (netip.AddrPort, error) {
	if s == "off" {
		return netip.AddrPort{}, nil
	}
	addr, err := netip.ParseAddrPort(s)
	if host, hostErr := netip.ParseAddr(s); hostErr == nil {
		addr, err = netip.AddrPortFrom(host, port), nil
	}
	switch {
	case err != nil:
		return addr, errors.New("it must be an IP address, ADDRESS:PORT or off")
	case addr.Addr().Unmap().IsUnspecified():
		return addr, errors.New("name one address, since every address would include the VIPs, which clients reach")
	}
	return addr, nil
}

var (
	buildMetric     = monitor.Describe("relay_build_info", "Always 1. The labels say which daemon this is, and which build.", "daemon", "node", "version")
	protocolMetric  = monitor.Describe("relay_protocol_version", "The oldest and newest version that this build speaks of each thing that builds share.", "protocol", "end")
	reachableMetric = monitor.Describe("relay_store_reachable", "Whether a majority of the store has answered in the last five seconds, and takes writes.")
	evictedMetric   = monitor.Describe("relay_callers_evicted_total", "Callers that were hung up on, because too many had yet to show a certificate.")
	expiryMetric    = monitor.Describe("relay_certificate_expiry_timestamp_seconds", "When the node's certificate, or its authority, expires.", "certificate")
)

// start serves what all daemons have in common, and returns the monitor for the rest.
func (f *monitorFlags) start(cmd *cobra.Command, node string, d daemon) (*monitor.Monitor, error) {
	m, build := monitor.New(), version.Build()
	m.OnScrape(func(s *monitor.Sample) {
		s.Gauge(buildMetric, 1, cmd.Name(), node, build)
		for name, span := range map[string]version.Span{
			"wire": version.Wire, "records": version.Records, "worker": version.Worker, "maps": version.Only(version.Maps),
		} {
			s.Gauge(protocolMetric, float64(span.Oldest), name, "oldest")
			s.Gauge(protocolMetric, float64(span.Newest), name, "newest")
		}
		s.Counter(evictedMetric, lobby.Evicted())
		s.Flag(reachableMetric, d.store.Reachable() && d.store.WriteTrouble() == nil)
		s.Gauge(expiryMetric, float64(d.identity.Certificate().NotAfter.Unix()), "node")
		s.Gauge(expiryMetric, float64(max(d.identity.AuthorityExpiry().Unix(), 0)), "authority")
	})
	if !f.addr.IsValid() {
		return m, nil
	}
	m.Warning = d.store.WriteTrouble
	go d.store.KeepTryingWrites(cmd.Context())
	return m, m.Serve(cmd.Context(), f.addr, d.log)
}
