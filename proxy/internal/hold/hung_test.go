package hold_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// beginEndlessUpload sends for as long as the proxy takes it.
func (w *world) beginEndlessUpload(chunked bool, backend http.HandlerFunc) uploader {
	u := w.beginUpload(chunked, 1<<30, "", backend)
	w.Cleanup(func() { _ = u.conn.Close() })
	part := make([]byte, 32<<10)
	if chunked {
		part = []byte("8000\r\n" + string(part) + "\r\n")
	}
	go func() {
		for err := error(nil); err == nil; {
			_, err = u.conn.Write(part)
		}
	}()
	return u
}

func TestABackendThatHangsInAnUploadIsTimedOut(t *testing.T) {
	t.Parallel()
	for name, chunked := range map[string]bool{"chunked": true, "sized": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: time.Second})
			w.proxies[0].SetUploadTime(time.Second)
			u := w.beginEndlessUpload(chunked, func(http.ResponseWriter, *http.Request) { <-w.ctx.Done() })
			_, err := io.Copy(io.Discard, u.head(http.StatusGatewayTimeout))
			w.check(err)
		})
	}
}

// A write to a backend that reads slowly can be blocked for far longer than its timeout.
func TestABackendsTimeoutDoesNotBoundAnUpload(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 200 * time.Millisecond})
	w.beginEndlessUpload(false, func(out http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Second)
		_ = http.NewResponseController(out).Flush()
		<-w.ctx.Done()
	}).head(http.StatusOK)
}

func TestALongPollOutlastsTheTimeForEvents(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	w.intercept(func(http.ResponseWriter, *http.Request) bool {
		time.Sleep(hold.DefaultTimeout + time.Second)
		return false
	})
	w.equal(w.get("/").StatusCode, http.StatusOK) //nolint:bodyclose // ends with ctx
}
