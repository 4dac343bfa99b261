// Chat is one room, in which every message goes to everybody, over WebSockets that
// can move. With -data it also runs the log that the other servers share. Unless they are one user's, on loopback,
// each needs the same $CHAT_LOG_SECRET:
//
//	chat -listen :8080 -data /var/lib/chat -log 10.0.0.9:4222
//	chat -listen :8080 -log 10.0.0.9:4222
package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"log"
	"net/http"
	"net/netip"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/relayhttp"
)

//go:embed page.html
var page []byte

var logSecret = os.Getenv("CHAT_LOG_SECRET")

func main() {
	address := flag.String("listen", ":8080", "address to listen on")
	data := flag.String("data", "", "run the log too, and keep it in this directory")
	logAddr := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), backbone.Port)
	flag.TextVar(&logAddr, "log", logAddr, "address of the log")
	flag.Parse()

	ctx := context.Background()
	if *data != "" {
		if _, err := backbone.Start(ctx, logAddr, *data, backbone.DefaultRetention, backbone.RequireSecret(logSecret)); err != nil {
			log.Fatal(err)
		}
	}
	ln, err := relay.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	if err := serve(ctx, ln, logAddr.String()); !errors.Is(err, http.ErrServerClosed) {
		log.Fatal(err)
	}
}

func serve(ctx context.Context, ln relay.Listener, logAddr string) error {
	r, err := newRoom(ctx, logAddr)
	if err != nil {
		return err
	}
	stopped, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	defer context.AfterFunc(stopped, func() { stop(); _ = ln.Retire(ctx) })()
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(page) })
	mux.HandleFunc("GET /ws", r.enter)
	return relayhttp.Serve(&http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}, r.upgrader.Listener(ln))
}
