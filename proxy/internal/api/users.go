package api

import (
	"net/http"

	"github.com/tidewater/relay/fanout/owner"
)

// OwnUsers admits only this host's root, its services, and the user who runs this process. It is for a handler of [Serve].
func OwnUsers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := owner.Check(callerOf(r).conn); err != nil {
			http.Error(w, "this caller needs a key, so give it and the proxy a secret: "+err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
