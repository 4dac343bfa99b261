package main

import (
	"crypto/x509"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/proxy/internal/testcert"
)

func TestTheBackendsAuthoritiesFollowTheirFile(t *testing.T) {
	first, second := testcert.New(t, "backend.test"), testcert.New(t, "backend.test")
	synctest.Test(t, func(t *testing.T) {
		s, err := load([]string{"--listen", ":443", "--backend", "backend.test:443", "--backend-tls", "--backend-ca", first.File})
		check(t, err)
		expect := func(want *x509.CertPool, complaint string) {
			if time.Sleep(time.Second); !s.routes[0].BackendTLS().RootCAs.Equal(want) {
				t.Fatal(complaint)
			}
		}
		expect(first.Client.RootCAs, "it does not trust the first")
		check(t, os.Rename(second.File, first.File))
		expect(second.Client.RootCAs, "it has not read the second")
		half, err := os.ReadFile(testcert.New(t, "third.test").File)
		check(t, err)
		check(t, os.WriteFile(first.File, append(half, half[:100]...), 0o600))
		expect(second.Client.RootCAs, "it has read a file that is half written")
	})
}
