package relayhttp_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"reflect"
	"testing"
)

func TestARequestsTLSIsThatOfItsHandshake(t *testing.T) {
	curve := func(s tls.ConnectionState) string { return fmt.Sprint(reflect.ValueOf(s).FieldByName("CurveID")) } // which Go 1.24 lacks
	secrets := func(s tls.ConnectionState) string {
		material, err := s.ExportKeyingMaterial("a test", nil, 16)
		if err != nil {
			return "none"
		}
		return fmt.Sprintf("%x %x", material, s.TLSUnique)
	}
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		s := newSite(t, true, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, curve(*r.TLS), secrets(*r.TLS)) }))
		s.tls.MaxVersion = version
		c := s.dial()
		state := c.Conn.(*tls.Conn).ConnectionState()
		c.send(get("/"))
		c.expect(curve(state) + secrets(state))
		s.move()
		c.send(get("/"))
		c.expect(curve(state) + "none")
	}
}
