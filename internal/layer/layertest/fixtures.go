package layertest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay"
)

// ServerName is the name in the certificate of Configs.
const ServerName = "scores.test"

// Certificate returns a self-signed certificate, good for a server or a client.
func Certificate(name string, key crypto.Signer) tls.Certificate {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		DNSNames:  []string{name},
		NotBefore: time.Now().Add(-time.Hour),
		NotAfter:  time.Now().Add(time.Hour),
	}
	leaf := must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))))
	return tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}
}

// NewKey returns a key for Certificate.
func NewKey() crypto.Signer { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

// Pool trusts one certificate.
func Pool(certificate tls.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(certificate.Leaf)
	return pool
}

var serverCertificate = sync.OnceValue(func() tls.Certificate { return Certificate(ServerName, NewKey()) })

// Configs returns new configs for a server and a client that trusts it.
func Configs() (server, client *tls.Config) {
	return &tls.Config{Certificates: []tls.Certificate{serverCertificate()}},
		&tls.Config{ServerName: ServerName, RootCAs: Pool(serverCertificate())}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Serve runs handle on each connection of ln until the test ends.
func Serve(t testing.TB, ln relay.Listener, handle func(relay.Conn)) {
	t.Cleanup(func() { _ = ln.Close() })
	go func() {
		for {
			c, err := ln.AcceptConn()
			if err != nil {
				return
			}
			go func() {
				defer c.Close()
				handle(c)
			}()
		}
	}()
}

// Shift is a handler that sends each byte back plus its offset in the stream,
// so that its output is wrong unless both the stream and its state are right.
// It reads a few bytes at a time, to leave the rest in the layers when it moves.
func Shift(c relay.Conn) {
	offset, _ := binary.Uvarint(c.State())
	for buffer := make([]byte, 61); ; {
		n, err := c.Read(buffer)
		if errors.Is(err, relay.ErrMoving) {
			_ = c.Handoff(binary.AppendUvarint(nil, offset))
		}
		if err != nil {
			return
		}
		if _, err := c.Write(Shifted(buffer[:n], int(offset))); err != nil {
			return
		}
		offset += uint64(n)
	}
}

// Shifted is what Shift answers to p at an offset.
func Shifted(p []byte, offset int) []byte {
	shifted := make([]byte, len(p))
	for i, b := range p {
		shifted[i] = b + byte(offset+i)
	}
	return shifted
}

// Random returns n random bytes.
func Random(n int) []byte {
	p := make([]byte, n)
	_, _ = rand.Read(p)
	return p
}
