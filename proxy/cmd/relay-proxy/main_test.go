package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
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
	o, err := parseOptions([]string{"--listen=", "--log-listen", "127.0.0.1:0", "--data-dir", t.TempDir()})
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
	own, err := server.NewServer(&server.Options{Host: "127.0.0.1", Port: server.RANDOM_PORT, JetStream: true, JetStreamMaxStore: 1 << 31, JetStreamMaxMemory: 1 << 20, StoreDir: t.TempDir(), NoSigs: true})
	check(t, err)
	own.Start()
	defer own.Shutdown()
	if !own.ReadyForConnections(time.Minute) {
		t.Fatal("NATS has not started")
	}
	o, err := parseOptions([]string{"--backend", "http://app", "--nats", own.ClientURL(), "--route"})
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	log, _, err := openLog(ctx, o)
	check(t, err)
	_, err = hold.New(ctx, log, o.Config) // which needs the stream and a router
	check(t, err)
}

func TestTheCertificateFollowsItsFiles(t *testing.T) {
	file := filepath.Join(t.TempDir(), "both.pem")
	c := &certificate{certFile: file, keyFile: file}
	expect := func(serial int64) {
		t.Helper()
		c.loaded = c.loaded.Add(-reloadInterval)
		if got, _ := c.get(nil); got.Leaf.SerialNumber.Int64() != serial {
			t.Fatalf("got number %v, want %d", got.Leaf.SerialNumber, serial)
		}
	}
	for serial := int64(1); serial <= 2; serial++ {
		public, private, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
		cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		key, _ := x509.MarshalPKCS8PrivateKey(private)
		text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
		check(t, errors.Join(err, os.WriteFile(file, text, 0o600)))
		expect(serial)
		check(t, os.WriteFile(file, text[:100], 0o600))
		expect(serial)
	}
}
