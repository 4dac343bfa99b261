// Package website is what before and after share: all that needs no change.
package website

import (
	"context"
	_ "embed"
	"net/http"
)

//go:embed page.html
var page []byte

// Page uses the site's other three routes, and shows how often each has answered.
func Page(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(page) }

type userKey struct{}

// maxName bounds what a client can put in a WebSocket's state, since one that is too large cannot move.
const maxName = 256

// RequireLogin stands in for real authentication. It believes "?user=NAME", and then its own cookie.
func RequireLogin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		cookie, err := r.Cookie("user")
		if name := r.URL.Query().Get("user"); name != "" {
			cookie = &http.Cookie{Name: "user", Value: name}
			http.SetCookie(w, cookie)
		} else if err != nil {
			http.Error(w, "log in first", http.StatusUnauthorized)
			return
		}
		if len(cookie.Value) > maxName {
			w.Header().Del("Set-Cookie")
			http.Error(w, "that name is too long", http.StatusBadRequest)
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), userKey{}, cookie.Value)))
	})
}

// User returns who sent a request that RequireLogin has passed.
func User(r *http.Request) string { return r.Context().Value(userKey{}).(string) }
