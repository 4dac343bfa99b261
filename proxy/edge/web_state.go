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
	e.Bytes([]byte(w.former))
	e.Bool(w.reused)
	e.Bool(w.closing)
	if e.Uint(uint64(w.wait.what)); w.wait.what != forNothing {
		e.Uint(uint64(max(0, w.wait.limit.Left())))
	}
	return e
}

func decodeWeb(d *layer.Decoder) *web {
	w := &web{Exchange: http1.Decode(d), former: string(d.Bytes()), reused: d.Bool(), closing: d.Bool()}
	if w.wait.what = awaited(d.Uint(uint64(forBody))); w.wait.what != forNothing {
		w.wait.limit = awake.After(time.Duration(d.Uint(math.MaxInt64)))
	}
	return w
}
