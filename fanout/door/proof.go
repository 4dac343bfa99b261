package door

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
)

// A proof is good for one side of one TLS session, so it can be neither replayed, reflected nor passed on.
// The proxy's comes first, so that a stranger at the log's port gets nothing against which to try guesses.
const (
	byProxy = "relay-proxy proof of a proxy"
	byLog   = "relay-proxy proof of a log"
)

func proof(conn *tls.Conn, secret []byte, by string) ([]byte, error) {
	state := conn.ConnectionState()
	session, err := state.ExportKeyingMaterial(by, nil, sha256.Size)
	mac := hmac.New(sha256.New, secret)
	mac.Write(append([]byte(by), session...))
	return mac.Sum(nil), err
}

func sendProof(conn *tls.Conn, secret []byte, by string) error {
	ours, err := proof(conn, secret, by)
	if err == nil {
		_, err = conn.Write(ours)
	}
	return err
}

func expectProof(conn *tls.Conn, secret []byte, by string) error {
	want, err := proof(conn, secret, by)
	if err != nil {
		return err
	}
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); errors.Is(err, io.EOF) || err == nil && !hmac.Equal(got, want) {
		return errNoProof
	} else if err != nil {
		return err
	}
	return nil
}

func anonymousTLS() (*tls.Config, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	cert, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, private)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: private}},
		MinVersion:   tls.VersionTLS13, SessionTicketsDisabled: true,
	}, err
}
