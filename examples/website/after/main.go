// After is ../before, on connections that can move.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/examples/website"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relayws"
)

func main() {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", website.Page)
	mux.HandleFunc("POST /hello", hello)
	mux.Handle("GET /events", relayhttp.Resumable(http.HandlerFunc(events)))
	mux.HandleFunc("GET /ws", socket)
	server := &http.Server{Handler: website.RequireLogin(mux), ReadHeaderTimeout: time.Minute}

	ln, err := relay.Listen("tcp", os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	stopped, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	context.AfterFunc(stopped, func() { stop(); _ = ln.Retire(context.Background()) })
	log.Print(relayhttp.Serve(server, upgrader.Listener(ln)))
}

func hello(w http.ResponseWriter, r *http.Request) {
	fmt.Fprintf(w, "hello %s at %s\n", website.User(r), r.RemoteAddr)
}

// events counts for ever, from where the client left off.
func events(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	n, _ := strconv.Atoi(r.Header.Get("Last-Event-ID"))
	for ; r.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
		n++
		fmt.Fprintf(w, "id: %d\ndata: %d\n\n", n, n)
		_ = http.NewResponseController(w).Flush()
	}
}

var upgrader = relayws.Upgrader{MovedIn: func(c *relayws.Conn) { talk(c, string(c.State())) }}

func socket(w http.ResponseWriter, r *http.Request) {
	c, err := upgrader.Upgrade(w, r)
	if err != nil {
		return
	}
	defer c.Close()
	talk(c, website.User(r))
}

// talk sends each message back, with the user's name.
func talk(c *relayws.Conn, user string) {
	for {
		typ, message, err := c.ReadMessage()
		if errors.Is(err, relay.ErrMoving) {
			_ = c.Handoff([]byte(user))
		}
		if err != nil || c.WriteMessage(typ, fmt.Appendf(nil, "%s: %s", user, message)) != nil {
			return
		}
	}
}
