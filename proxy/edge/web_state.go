package edge

import (
	"math"
	"time"

	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/proxy/edge/http1"
	"github.com/tidewater/relay/proxy/internal/awake"
)

func (w *web) encode(e layer.Encoder) layer.Encoder {
	w.Encode(&e)
	for _, text := range []string{w.rule.SNI, w.rule.Host, w.rule.Path, w.former} {
		e.Bytes([]byte(text))
	}
	e.Bool(w.reused)
	e.Bool(w.closing)
	if e.Uint(uint64(w.wait.what)); w.wait.what != forNothing {
		e.Uint(uint64(max(0, w.wait.limit.Left())))
	}
	return e
}

func decodeWeb(d *layer.Decoder) *web {
	text := func() string { return string(d.Bytes()) }
	w := &web{Exchange: http1.Decode(d), rule: Match{text(), text(), text()}, former: text(), reused: d.Bool(), closing: d.Bool()}
	if w.wait.what = awaited(d.Uint(uint64(forClose))); w.wait.what != forNothing {
		w.wait.limit = awake.After(time.Duration(d.Uint(math.MaxInt64)))
	}
	return w
}
