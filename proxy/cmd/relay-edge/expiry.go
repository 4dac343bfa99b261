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
type certificates map[string]term

// A term says when what is in use now is valid. That is zero if it is so for ever.
type term func() (from, until time.Time)

func termOf(c *servertls.Certificate) term {
	return func() (from, until time.Time) {
		leaf := c.Current().Leaf
		return leaf.NotBefore, leaf.NotAfter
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
	for file, term := range *e.inUse.Load() {
		_, until := term()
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
	for file, term := range *e.inUse.Load() {
		switch from, until := term(); {
		case until.IsZero():
		case until.Before(now):
			slog.Error("a certificate has expired", "file", file, "at", until)
		case until.Sub(now) < min(maxNotice, until.Sub(from)/10):
			slog.Warn("a certificate is about to expire", "file", file, "at", until)
		}
	}
}
