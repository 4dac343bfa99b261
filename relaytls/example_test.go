package relaytls_test

import (
	"crypto/tls"
	"errors"
	"io"
	"log"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytls"
)

// An echo server whose TLS connections move. It has no state of its own to save.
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

	log.Fatal(relay.Serve(ln, func(c relay.Conn) {
		if c.Resumed() {
			log.Printf("a client of %s has moved here", c.(*relaytls.Conn).ConnectionState().ServerName)
		}
		if _, err := io.Copy(c, c); errors.Is(err, relay.ErrMoving) {
			_ = c.Handoff(nil)
		}
	}))
}
