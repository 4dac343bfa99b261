package relayws_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"net/http"
	"strconv"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytls"
	"github.com/tidewater/relay/relayws"
)

// One port serves a page and a secure WebSocket, which numbers the messages
// that it echoes. The count is all that the handler has to save.
func Example() {
	certificate, err := tls.LoadX509KeyPair("cert.pem", "key.pem")
	if err != nil {
		log.Fatal(err)
	}
	ln, err := relay.Listen("tcp", ":8443")
	if err != nil {
		log.Fatal(err)
	}
	ln = relaytls.NewListener(ln, &tls.Config{Certificates: []tls.Certificate{certificate}})
	ln = relayws.NewListener(ln, relayws.Config{Path: "/ws", Handler: http.FileServer(http.Dir("public"))})

	log.Fatal(relay.Serve(ln, func(c relay.Conn) {
		socket := c.(*relayws.Conn)
		count, _ := strconv.Atoi(string(c.State())) // zero for a new client
		for ; ; count++ {
			typ, message, err := socket.ReadMessage()
			if errors.Is(err, relay.ErrMoving) {
				_ = c.Handoff([]byte(strconv.Itoa(count)))
				return
			}
			if err != nil || socket.WriteMessage(typ, fmt.Appendf(nil, "%d: %s", count, message)) != nil {
				return
			}
		}
	}))
}
