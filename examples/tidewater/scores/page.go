package scores

import (
	_ "embed"
	"io"
	"net/http"
	"strings"
)

//go:embed page.html
var page string

// Page serves the score page at "/". It needs nothing else but the WebSocket.
func Page() http.Handler {
	html := strings.Replace(page, "{{topic}}", Topic, 1)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = io.WriteString(w, html)
	})
	return mux
}
