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

var expiryDesc = prometheus.NewDesc("relay_edge_certificate_expiry_timestamp_seconds", "When the certificate that is in use expires.", []string{"file"}, nil)

// certificates are by the names of their files.
type certificates map[string]*servertls.Certificate

// An expiry reports on the certificates that are in use, which are not those in the files if a renewal has failed.
type expiry struct{ inUse atomic.Pointer[certificates] }

func (e *expiry) use(all certificates) {
	e.inUse.Store(&all)
	e.warn(time.Now())
}

func (e *expiry) Describe(descs chan<- *prometheus.Desc) { descs <- expiryDesc }

func (e *expiry) Collect(metrics chan<- prometheus.Metric) {
	for file, c := range *e.inUse.Load() {
		if m, err := prometheus.NewConstMetric(expiryDesc, prometheus.GaugeValue, float64(c.Current().Leaf.NotAfter.Unix()), file); err == nil { // a label must be UTF-8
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
	for file, c := range *e.inUse.Load() {
		leaf := c.Current().Leaf
		if left := leaf.NotAfter.Sub(now); left < 0 {
			slog.Error("a certificate has expired", "file", file, "at", leaf.NotAfter)
		} else if left < min(maxNotice, leaf.NotAfter.Sub(leaf.NotBefore)/10) {
			slog.Warn("a certificate is about to expire", "file", file, "at", leaf.NotAfter)
		}
	}
}
