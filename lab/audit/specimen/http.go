package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relayhttp"
)

func serveHTTP(ln relay.Listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /once", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // the client sees any failure
		fmt.Printf("served %s\n", body)
		time.Sleep(rand.N(10 * time.Millisecond))
		_, _ = w.Write(body)
	})
	mux.Handle("GET /events", relayhttp.Resumable(http.HandlerFunc(events)))
	mux.HandleFunc("GET /hijack", func(w http.ResponseWriter, _ *http.Request) {
		if c, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = c.Write([]byte("!"))
			servePlainly(c)
		}
	})
	server := &http.Server{Handler: mux, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return relayhttp.Serve(server, ln)
}

// events counts from the event after the last, twenty times a second.
func events(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	for n, _ := strconv.Atoi(r.Header.Get("Last-Event-ID")); r.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
		n++
		fmt.Fprintf(w, "id: %d\ndata: %d\n\n", n, n)
		_ = http.NewResponseController(w).Flush() // the context tells
	}
}
