package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/tidewater/relay/server/internal/daemon/monitor"
	"github.com/tidewater/relay/server/lab/judge"
)

// Handoffs are the source's during the operation, by its agent's own count. A freeze runs from the first yield to the decision.
type Handoffs struct {
	Count      int                `json:"count"`
	FreezeMean judge.Milliseconds `json:"freeze_mean_ms"`
	FreezeP50  judge.Milliseconds `json:"freeze_p50_ms"`
	FreezeP99  judge.Milliseconds `json:"freeze_p99_ms"`
}

// freezes is a reading of the histogram relay_freeze_seconds.
type freezes struct {
	sum         float64
	edges, upTo []float64 // so many were no longer than each edge, of which the last is infinite
}

func (r *run) readFreezes(ctx context.Context) (f freezes, _ error) {
	node := r.lab.Node(source)
	dial := func(ctx context.Context, network, addr string) (conn net.Conn, err error) {
		entered := node.Enter(func() error { conn, err = (&net.Dialer{}).DialContext(ctx, network, addr); return nil })
		return conn, errors.Join(entered, err)
	}
	url := fmt.Sprintf("http://%v/metrics", netip.AddrPortFrom(node.Addrs[0], monitor.AgentPort))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return f, err
	}
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	resp, err := client.Do(request)
	if err != nil {
		return f, err
	}
	defer resp.Body.Close()
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	for _, m := range families["relay_freeze_seconds"].GetMetric() {
		f.sum = m.GetHistogram().GetSampleSum()
		for _, b := range m.GetHistogram().GetBucket() {
			f.edges, f.upTo = append(f.edges, b.GetUpperBound()), append(f.upTo, float64(b.GetCumulativeCount()))
		}
	}
	return f, err
}

// since returns nil if there was no handoff between the two readings.
func (f freezes) since(earlier freezes) *Handoffs {
	if len(f.upTo) == 0 || len(f.upTo) != len(earlier.upTo) {
		return nil
	}
	between := freezes{sum: f.sum - earlier.sum, edges: f.edges}
	for i := range f.upTo {
		between.upTo = append(between.upTo, f.upTo[i]-earlier.upTo[i])
	}
	count := between.upTo[len(f.upTo)-1]
	if count == 0 {
		return nil
	}
	return &Handoffs{int(count), judge.Milliseconds(1e3 * between.sum / count), between.atRank(count * .5), between.atRank(count * .99)}
}

// atRank takes the freezes between two edges to be spread evenly, as Prometheus does.
func (f freezes) atRank(rank float64) judge.Milliseconds {
	var edge, below float64
	for i, upTo := range f.upTo {
		if math.IsInf(f.edges[i], 1) {
			break
		}
		if upTo >= rank {
			edge += (f.edges[i] - edge) * (rank - below) / (upTo - below)
			break
		}
		edge, below = f.edges[i], upTo
	}
	return judge.Milliseconds(1e3 * edge)
}

func (r *Report) writeHandoffs(w io.Writer) {
	if h := r.Handoffs; h != nil {
		fmt.Fprintf(w, "a freeze     p50 %.1f ms, p99 %.1f, mean %.1f, in %d handoffs of about %d connections\n",
			h.FreezeP50, h.FreezeP99, h.FreezeMean, h.Count, r.Clients.Moved/h.Count)
	}
}
