package scale

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/history"
)

// A client that sends every 20 s hardly ever meets its own freeze. So a few more, the busy clients, send all the time.
const (
	busyEvery      = 50 * time.Millisecond
	busyRound      = time.Second
	busyPerGateway = 2
	echoPort       = 7000
)

// Stalls are the busy clients' longest waits in a stretch of time.
type Stalls struct {
	Moved   judge.Spread `json:"moved"`
	Unmoved judge.Spread `json:"unmoved"`
	// OverASecond counts all clients, busy or not, that waited for that long.
	OverASecond int `json:"over_a_second"`
}

// A window is a stretch of the run, and the buckets that changed hands in it.
type window struct {
	from, to     time.Duration // by the loads' clocks
	began, ended time.Time
	moved        []bool
}

// watching gives do a window of whole rounds.
func (r *run) watching(ctx context.Context, do func() error) (w window, err error) {
	before, err := r.owners(ctx)
	if err != nil {
		return w, err
	}
	w.from = r.busy.Now().Truncate(busyRound) + busyRound
	if err := r.busy.SleepUntil(ctx, w.from); err != nil {
		return w, err
	}
	w.began = time.Now()
	if err := do(); err != nil {
		return w, err
	}
	// Long enough for TCP to send again what was lost at the very end.
	w.to = r.busy.Now().Truncate(busyRound) + 2*busyRound
	if err := r.busy.SleepUntil(ctx, w.to); err != nil {
		return w, err
	}
	w.ended = time.Now()
	after, err := r.owners(ctx)
	for b := range after {
		w.moved = append(w.moved, before[b] != after[b])
	}
	return w, err
}

func (r *run) stalls(w window, busy, others []history.Record) (s Stalls) {
	waits := map[bool][]time.Duration{}
	span := judge.Span{From: int(w.from / busyRound), To: int(w.to / busyRound)}
	for _, record := range busy {
		vip := r.lab.VIP6
		if record.Local.Addr().Is4() {
			vip = r.lab.VIP4
		}
		moved := w.moved[r.layout.Bucket(steering.NewFlow(record.Local, netip.AddrPortFrom(vip, echoPort)))]
		waits[moved] = append(waits[moved], span.Sum(record.Rounds).Worst)
	}
	for _, records := range [][]history.Record{busy, others} {
		for _, record := range records {
			if slices.ContainsFunc(record.Stalls, func(s history.Stall) bool { return s.From < w.to && s.To > w.from }) {
				s.OverASecond++
			}
		}
	}
	s.Moved, s.Unmoved = judge.SpreadOf(waits[true]), judge.SpreadOf(waits[false])
	return s
}
