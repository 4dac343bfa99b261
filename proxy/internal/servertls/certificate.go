package servertls

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"regexp"
	"time"
)

var (
	beginning   = regexp.MustCompile(`(?m)^-----BEGIN CERTIFICATE-`)
	errCutShort = errors.New("a certificate is cut short, or malformed")
)

// Files name a certificate chain and its private key, in PEM. They may be one file.
type Files struct{ Cert, Key string }

// A Certificate is a chain with its private key.
type Certificate = Followed[*tls.Certificate]

// Load reads a certificate for the first time. A renewal that is not valid waits, for as long as the last one is.
func Load(files Files) (*Certificate, error) {
	c, err := follow(func(texts [][]byte) (*tls.Certificate, error) {
		pair, err := tls.X509KeyPair(texts[0], texts[1])
		if err == nil && isCutShort(texts[0]) {
			err = errCutShort
		}
		return &pair, err
	}, files.Cert, files.Key)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unfit = func(pair *tls.Certificate) error { return checkLoaded(pair, time.Now()) }
	return c, err
}

// isCutShort finds a certificate that package pem would pass over.
func isCutShort(text []byte) bool {
	begun := len(beginning.FindAll(text, -1))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			begun--
		}
	}
	return begun > 0
}
