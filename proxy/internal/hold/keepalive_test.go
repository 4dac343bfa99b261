package hold_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAKeepAliveThatMeetsARestartClosesNobody(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			c := w.dial("Keep-Alive-Interval=1")
			var refused atomic.Bool
			w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
				if r.ContentLength > 0 {
					return false
				}
				out.WriteHeader(status)
				refused.Store(true)
				return true
			})
			w.eventually(refused.Load)
			c.send("still here")
			c.expect("still here")
		})
	}
}

// That request had no messages, so later ones follow no gap.
func TestAKeepAliveThatFailsCostsNoMessage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c, conn := w.dialRaw()
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if out.Header().Set("Keep-Alive-Interval", "1"); r.ContentLength > 0 {
			return false
		}
		w.first.Store(nil)
		c.send("buy 100")
		w.eventually(func() bool { return unacknowledged(conn) == 0 })
		out.WriteHeader(http.StatusInternalServerError)
		return true
	})
	c.echo("second")
	c.expectClose(1011, "backend failed")
	w.expectHeard("TEXT buy 100 ada")
	w.expectHeard("DISCONNECT  ada")
}
