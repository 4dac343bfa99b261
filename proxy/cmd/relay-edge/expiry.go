package main

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater/relay/proxy/internal/servertls"
)

const (
	// A certificate is about to expire in the last tenth of its life, or the last maxNotice of it.
	maxNotice = 14 * 24 * time.Hour
	// noticeInterval is between warnings.
	noticeInterval = time.Hour
)

var expiryDesc = prometheus.NewDesc("relay_edge_certificate_expiry_timestamp_seconds", "When the certificate or revocation list that is in use expires.", []string{"file"}, nil)

// certificates are by the names of their files. Revocation lists are among them.
type certificates map[string]dated

type dated struct {
	term   func() (from, until time.Time) // in which what is in use now is valid; zero if that is for ever
	chains []*servertls.Certificate       // one for each listener or route that has loaded the file; none for a revocation list
}

func (all certificates) add(file string, c *servertls.Certificate) {
	all[file] = dated{chains: append(all[file].chains, c), term: func() (from, until time.Time) {
		leaf := c.Current().Leaf
		return leaf.NotBefore, leaf.NotAfter
	}}
}

// succeed keeps a reload from putting a renewal in use before it is valid.
func (all certificates) succeed(last certificates) {
	for file, d := range all {
		if before := last[file].chains; len(before) > 0 {
			for _, chain := range d.chains {
				chain.Succeed(before[0])
			}
		}
	}
}

// An expiry reports on the certificates that are in use, which are not those in the files if a renewal has failed.
type expiry struct{ inUse atomic.Pointer[certificates] }

func (e *expiry) use(all certificates) {
	e.inUse.Store(&all)
	e.warn(time.Now())
}

func (e *expiry) Describe(descs chan<- *prometheus.Desc) { descs <- expiryDesc }

func (e *expiry) Collect(metrics chan<- prometheus.Metric) {
	for file, d := range *e.inUse.Load() {
		_, until := d.term()
		if m, err := prometheus.NewConstMetric(expiryDesc, prometheus.GaugeValue, float64(until.Unix()), file); err == nil && !until.IsZero() { // a label must be UTF-8
			metrics <- m
		}
	}
}

func (e *expiry) keepWarning(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(noticeInterval):
			e.warn(time.Now())
		}
	}
}

func (e *expiry) warn(now time.Time) {
	for file, d := range *e.inUse.Load() {
		switch from, until := d.term(); {
		case until.IsZero():
		case until.Before(now):
			slog.Error("a certificate has expired", "file", file, "at", until)
		case until.Sub(now) < min(maxNotice, until.Sub(from)/10):
			slog.Warn("a certificate is about to expire", "file", file, "at", until)
		}
	}
}
