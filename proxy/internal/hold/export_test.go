package hold

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Waiting is how many calls, of all proxies, are waiting for a turn.
func Waiting() float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(waiting)
	families, _ := registry.Gather()
	return families[0].GetMetric()[0].GetGauge().GetValue()
}

func (p *Proxy) Forget()         { p.continuing.Store(mayContinue) }
func (p *Proxy) SupposeSilence() { p.continuing.Store(silent) }

func (p *Proxy) HoldTime() time.Duration { return p.holdTime() }

func (p *Proxy) SetHoldTime(d time.Duration) { p.hold.Store(int64(d)) }

func (p *Proxy) SupposeIgnorance() { p.continuing.Store(neverContinues) }

func (p *Proxy) StopWithin(patience time.Duration) (untold int) { return p.stopWithin(patience) }

func (p *Proxy) SetStall(d time.Duration) { p.stall.Store(int64(d)) }

func (p *Proxy) SetUploadTime(d time.Duration) { p.uploadTime.Store(int64(d)) }
