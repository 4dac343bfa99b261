package main

import (
	"crypto/x509"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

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

func TestTheExpiryIsThatOfTheCertificateInUse(t *testing.T) {
	cert := testcert.New(t, "a.test")
	synctest.Test(t, func(t *testing.T) {
		s, err := load([]string{"--listen", ":443", "--backend", "a:1", "--cert", cert.File})
		check(t, err)
		var e expiry
		e.use(s.certificates)
		check(t, os.WriteFile(cert.File, []byte("a renewal that has failed"), 0o600))
		time.Sleep(time.Second)
		if got := testutil.ToFloat64(&e); int64(got) != cert.Server.Certificates[0].Leaf.NotAfter.Unix() {
			t.Error(got)
		}
	})
}

func TestARenewalWaitsUntilItIsValidThoughThereIsAReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, from := testcert.New(t, "a.test"), time.Now().Add(time.Minute)
		args := []string{"--listen", ":443", "--backend", "a:1", "--cert", first.File, "--backend-tls", "--backend-cert", first.File}
		before, err := load(args)
		check(t, err)
		check(t, os.Rename(testcert.NewFrom(t, "a.test", from).File, first.File))
		after, err := load(args)
		check(t, err)
		after.certificates.succeed(before.certificates)
		for _, renewed := range []bool{false, true} {
			time.Sleep(40 * time.Second)
			for _, s := range []*settings{before, after} {
				if got, _ := s.certificates[first.File].term(); got.Equal(from) != renewed {
					t.Errorf("at %v, the one in use is valid from %v", time.Now(), got)
				}
				served, _ := s.routes[0].TLS.GetCertificate(nil)
				shown, _ := s.routes[0].BackendTLS().GetClientCertificate(nil)
				if served.Leaf.NotBefore.Equal(from) != renewed || shown.Leaf.NotBefore.Equal(from) != renewed {
					t.Errorf("at %v, clients get one from %v, and backends one from %v", time.Now(), served.Leaf.NotBefore, shown.Leaf.NotBefore)
				}
			}
		}
	})
}
