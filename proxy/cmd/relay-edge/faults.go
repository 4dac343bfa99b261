package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/proxy/edge/accesslog"
	"github.com/tidewater/relay/proxy/internal/servertls"
)

// A fault is a setting that would fail clients, or is surely not what was meant. It fails --check.
// A start or a reload only logs it, since the other listeners, and the pairs that move here, must be served all the same.

// wellKnown are protocols whose names a client sends in lower case.
var wellKnown = []string{"h2", "http/1.1", "http/1.0", "mqtt"}

func (s *settings) faults(now time.Time) (all []error) {
	if err := accesslog.Check(s.accessLog); err != nil {
		all = append(all, fmt.Errorf("access-log: %w", err))
	}
	for _, l := range s.listeners {
		for _, fault := range l.faults(now) {
			all = append(all, fmt.Errorf("%s%w", l.origin, fault))
		}
	}
	return all
}

func (l *listener) faults(now time.Time) (all []error) {
	if l.emptyCert && len(l.certs) == 0 {
		all = append(all, errors.New("cert is empty, so TLS would not be ended; name a file, or write cert: [] to pass TLS through"))
	}
	if l.emptyCA && l.backendTLS && l.backendCA == "" {
		all = append(all, errors.New("backend-ca is empty, so the system's authorities would be trusted; name a file, or leave the key out"))
	}
	for _, protocol := range l.alpn {
		if lower := strings.ToLower(protocol); protocol != lower && slices.Contains(wellKnown, lower) {
			all = append(all, fmt.Errorf("alpn: clients offer %s, which %s does not match", lower, protocol))
		}
	}
	check := func(key, path string, dates func(string, time.Time) error) {
		if err := dates(path, now); path != "" && err != nil {
			all = append(all, fmt.Errorf("%s: %s: %w", key, path, err))
		}
	}
	for _, path := range l.certs {
		check("cert", path, servertls.CheckChainDates)
	}
	check("client-ca", l.clientCA, servertls.CheckAuthorityDates)
	check("client-crl", l.clientCRL, l.checkRevoked)
	check("backend-cert", l.backendCert, servertls.CheckChainDates)
	check("backend-ca", l.backendCA, servertls.CheckAuthorityDates)
	return all
}

// heedFaults returns them for --check, and otherwise logs them.
func (s *settings) heedFaults() error {
	faults := s.faults(time.Now())
	if s.onlyCheck {
		return errors.Join(faults...)
	}
	for _, fault := range faults {
		slog.Error("a setting is wrong", "error", fault)
	}
	return nil
}

// warnOfBackends names what may be right here, as on a host that only checks the settings, and is wrong on a gateway.
func warnOfBackends(addrs map[string][]netip.AddrPort) {
	for backend, own := range addrs {
		if len(own) == 0 {
			slog.Warn("a backend's name has no address just now", "backend", backend)
		} else if slices.ContainsFunc(own, func(addr netip.AddrPort) bool { return addr.Addr().IsLoopback() }) {
			slog.Warn("a backend is on this host, so its clients cannot move", "backend", backend)
		}
	}
}
