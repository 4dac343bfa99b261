package publish

import (
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/fanout/owner"
	"github.com/tidewater/relay/proxy/internal/api"
)

// OwnUsers admits only this host's root, its services, and the user who runs this process. It is for a handler of [api.Serve].
func OwnUsers(next http.Handler) http.Handler {
	warning := rate.Sometimes{Interval: 10 * time.Second}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := owner.Check(api.Conn(r)); err != nil {
			calls.WithLabelValues("403").Inc()
			warning.Do(func() {
				slog.Warn("refused a publisher that is another user, or has not waited for its answer; give it and the proxy a secret", "error", err)
			})
			http.Error(w, "this caller needs a key, so give it and the proxy a secret: "+err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
