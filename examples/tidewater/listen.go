package main

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/examples/tidewater/gateway"
	"github.com/tidewater/relay/examples/tidewater/scores"
	"github.com/tidewater/relay/relaytls"
)

// listen opens port 7001, and with a certificate 7002 and 7003 too.
func listen(certFile, keyFile string) (listeners []relay.Listener, err error) {
	ports := map[string]func(relay.Listener) relay.Listener{":7001": func(ln relay.Listener) relay.Listener { return ln }}
	if certFile != "" || keyFile != "" {
		config, err := loadTLS(certFile, keyFile)
		if err != nil {
			return nil, fmt.Errorf("--cert and --key: %w", err)
		}
		ports[":7002"] = func(ln relay.Listener) relay.Listener { return relaytls.NewListener(ln, config) }
		ports[":7003"] = func(ln relay.Listener) relay.Listener { return gateway.WebSocket(ln, config, scores.Page()) }
	}
	for addr, layers := range ports {
		ln, err := gateway.Listening.Listen("tcp", addr)
		if err != nil {
			return nil, err
		}
		listeners = append(listeners, layers(ln))
	}
	return listeners, nil
}

func loadTLS(certFile, keyFile string) (*tls.Config, error) {
	var texts [2][]byte
	for i, file := range []string{certFile, keyFile} {
		text, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		texts[i], _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // as Windows may have saved it
	}
	cert, err := tls.X509KeyPair(texts[0], texts[1])
	if err != nil {
		return nil, err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	if err != nil {
		return nil, err
	}
	// Every worker derives the same ticket key, so a client can resume on any.
	// A real fleet would hand out ticket keys, and rotate them.
	config := &tls.Config{Certificates: []tls.Certificate{cert}}
	config.SetSessionTicketKeys([][32]byte{sha256.Sum256(append([]byte("tidewater tickets"), secret...))})
	return config, nil
}
