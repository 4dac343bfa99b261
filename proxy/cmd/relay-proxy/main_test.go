package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func TestPublishingBeyondLoopbackNeedsAKey(t *testing.T) {
	t.Setenv(secretVariable, "")
	for address, allowed := range map[string]bool{"127.0.0.1:1": true, "[::1]:1": true, ":1": false, "10.0.0.1:1": false} {
		if _, err := parseOptions([]string{"--backend", "http://app", "--publish", address}); allowed != (err == nil) {
			t.Errorf("%s: %v", address, err)
		}
	}
}

func TestTheLogIsTheSameOneAfterRestarts(t *testing.T) {
	o, err := parseOptions([]string{"--listen=", "--log-listen", logAddress().String(), "--data-dir", t.TempDir()})
	check(t, err)
	var created [3]time.Time
	for i := range created {
		log, stop, err := openLog(t.Context(), o)
		check(t, err)
		created[i], err = log.Created(t.Context())
		stop()
		if check(t, err); created[i].IsZero() || !created[i].Equal(created[0]) {
			t.Fatal(created)
		}
	}
}

func TestANATSOfYourOwnBecomesTheLog(t *testing.T) {
	own := ownNATS(t, func(*server.Options) {})
	o, err := parseOptions([]string{"--backend", "http://app", "--nats", own.ClientURL(), "--route"})
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	log, _, err := openLog(ctx, o)
	check(t, err)
	_, err = hold.New(ctx, log, o.Config) // which needs the stream and a router
	check(t, err)
}

func writeCertificate(t *testing.T, file string, serial int64) (text []byte) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, _ := x509.MarshalPKCS8PrivateKey(private)
	text = append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	check(t, errors.Join(err, os.WriteFile(file, text, 0o600)))
	return text
}

func TestAClientThatNamesOnlyHTTP10CanUseTLS(t *testing.T) {
	t.Setenv("RELAY_AGENT", t.TempDir()+"/none")
	file := filepath.Join(t.TempDir(), "both.pem")
	writeCertificate(t, file, 1)
	listeners, err := listen(options{listenTLS: "127.0.0.1:0", cert: file, key: file})
	check(t, err)
	defer listeners[0].Close()
	go func() { _, _ = listeners[0].Accept() }()
	conn, err := tls.Dial("tcp", listeners[0].Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"http/1.0"}})
	check(t, err)
	_ = conn.Close()
}

func TestTheTimeoutIsLeftToTheProxyUnlessItIsGiven(t *testing.T) {
	if o, err := parseOptions([]string{"--backend", "http://app"}); err != nil || o.Timeout != 0 {
		t.Fatalf("got %v and %v, so long polls would get no more time than events", o.Timeout, err)
	}
}
