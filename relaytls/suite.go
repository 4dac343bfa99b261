package relaytls

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"fmt"
	"hash"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"
)

// A suite is what the record layer needs to know of a cipher suite.
type suite struct {
	tls13   bool
	hash    func() hash.Hash
	aead    func(key []byte) (cipher.AEAD, error)
	keySize int
	// explicitNonceSize is how much of the nonce is sent in each record.
	// The rest comes from the IV.
	explicitNonceSize int

	probe    sync.Once
	hashSize int
	missing  error
}

var (
	aes128TLS12   = &suite{hash: sha256.New, aead: newGCM, keySize: 16, explicitNonceSize: 8}
	aes256TLS12   = &suite{hash: sha512.New384, aead: newGCM, keySize: 32, explicitNonceSize: 8}
	chacha20TLS12 = &suite{hash: sha256.New, aead: chacha20poly1305.New, keySize: 32}
)

// suites lists every cipher suite that can be negotiated.
var suites = map[uint16]*suite{
	tls.TLS_AES_128_GCM_SHA256:       {tls13: true, hash: sha256.New, aead: newGCM, keySize: 16},
	tls.TLS_AES_256_GCM_SHA384:       {tls13: true, hash: sha512.New384, aead: newGCM, keySize: 32},
	tls.TLS_CHACHA20_POLY1305_SHA256: {tls13: true, hash: sha256.New, aead: chacha20poly1305.New, keySize: 32},

	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256:       aes128TLS12,
	tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256:         aes128TLS12,
	tls.TLS_RSA_WITH_AES_128_GCM_SHA256:               aes128TLS12,
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384:       aes256TLS12,
	tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384:         aes256TLS12,
	tls.TLS_RSA_WITH_AES_256_GCM_SHA384:               aes256TLS12,
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256: chacha20TLS12,
	tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256:   chacha20TLS12,
}

func (s *suite) ivSize() int { return nonceSize - s.explicitNonceSize }

// secretSize is the size of a traffic secret, which only TLS 1.3 has.
func (s *suite) secretSize() int {
	if !s.tls13 {
		return 0
	}
	s.probe.Do(s.try)
	return s.hashSize
}

// available fails if this process may not use the suite's cipher, as under a FIPS policy.
func (s *suite) available() error {
	s.probe.Do(s.try)
	return s.missing
}

func (s *suite) try() {
	s.hashSize = s.hash().Size()
	if _, err := s.aead(make([]byte, s.keySize)); err != nil {
		s.missing = fmt.Errorf("relaytls: the connection's cipher is not available here: %w", err)
	}
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
