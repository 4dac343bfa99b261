package hold_test

import (
	"compress/gzip"
	"compress/zlib"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"

	"github.com/tidewater/relay/proxy/internal/hold"
)

var compressors = map[string]func(io.Writer) io.WriteCloser{
	"gzip":    func(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) },
	"deflate": func(w io.Writer) io.WriteCloser { return zlib.NewWriter(w) },
	"br":      func(w io.Writer) io.WriteCloser { return brotli.NewWriter(w) },
	"zstd":    func(w io.Writer) io.WriteCloser { z, _ := zstd.NewWriter(w); return z },
}

type compressed struct {
	http.ResponseWriter
	packer io.Writer
}

func (c compressed) Write(p []byte) (int, error) { return c.packer.Write(p) }

// compress puts middleware before the backend.
func (w *world) compress(coding string) {
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if _, inner := out.(compressed); inner {
			return false
		}
		out.Header().Set("Content-Encoding", coding)
		packer := compressors[coding](out)
		w.ServeHTTP(compressed{out, packer}, r)
		return packer.Close() == nil
	})
}

func TestABackendMayCompressStreamsAndEvents(t *testing.T) {
	t.Parallel()
	for coding := range compressors {
		t.Run(coding, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{})
			w.compress(coding)
			expect, _ := w.stream("")
			c := w.dial("")
			w.move()
			w.publish("news", "a")
			expect("a")
			w.equal(c.read(), "a")
			c.send("b")
			w.equal(c.read(), "b")
		})
	}
}

func TestAStreamThatCannotBeDecompressedIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	status := func(coding, body string) int {
		w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
			out.Header().Set("Grip-Hold", "stream")
			out.Header().Set("Content-Encoding", coding)
			_, _ = io.WriteString(out, body)
			return true
		})
		return w.get("/").StatusCode //nolint:bodyclose // ends with ctx
	}
	w.equal(status("other", "hello"), http.StatusBadGateway)
	for coding, compressor := range compressors {
		pack := func(size int) string {
			var body strings.Builder
			packer := compressor(&body)
			_, _ = io.WriteString(packer, strings.Repeat("a", size))
			w.check(packer.Close())
			return body.String()
		}
		short := pack(100)
		w.equal(status(coding, short), http.StatusOK)
		w.equal(status(coding, short[:len(short)-1]), http.StatusBadGateway)
		w.equal(status(coding, pack(4<<20+1)), http.StatusBadGateway)
	}
}
