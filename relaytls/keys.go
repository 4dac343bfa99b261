package relaytls

import (
	"crypto/hkdf"
	"crypto/hmac"
	"errors"
	"slices"
)

// keys are all the key material of one direction.
type keys struct {
	key, iv []byte
	secret  []byte // TLS 1.3 only: what they came from, and what the next ones will
}

// trafficKeys expands a TLS 1.3 traffic secret (RFC 8446, section 7.3).
func (s *suite) trafficKeys(secret []byte) (keys, error) {
	key, keyErr := s.expandLabel(secret, "key", s.keySize)
	iv, ivErr := s.expandLabel(secret, "iv", s.ivSize())
	return keys{key: key, iv: iv, secret: secret}, errors.Join(keyErr, ivErr)
}

// nextKeys returns the keys that follow a KeyUpdate (RFC 8446, section 7.2).
func (s *suite) nextKeys(current keys) (keys, error) {
	secret, err := s.expandLabel(current.secret, "traffic upd", len(current.secret))
	if err != nil {
		return keys{}, err
	}
	return s.trafficKeys(secret)
}

// expandLabel is HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
func (s *suite) expandLabel(secret []byte, label string, size int) ([]byte, error) {
	label = "tls13 " + label
	info := append([]byte{0, byte(size), byte(len(label))}, label...)
	return hkdf.Expand(s.hash, secret, string(append(info, 0)), size)
}

// keyBlock expands a TLS 1.2 master secret (RFC 5246, section 6.3).
func (s *suite) keyBlock(master, clientRandom, serverRandom []byte) (client, server keys) {
	seed := slices.Concat([]byte("key expansion"), serverRandom, clientRandom)
	block := s.prf(master, seed, 2*(s.keySize+s.ivSize()))
	bothKeys, bothIVs := block[:2*s.keySize], block[2*s.keySize:]
	client = keys{key: bothKeys[:s.keySize], iv: bothIVs[:s.ivSize()]}
	server = keys{key: bothKeys[s.keySize:], iv: bothIVs[s.ivSize():]}
	return client, server
}

// prf is P_hash (RFC 5246, section 5).
func (s *suite) prf(secret, seed []byte, size int) []byte {
	sum := func(a, b []byte) []byte {
		mac := hmac.New(s.hash, secret)
		mac.Write(a)
		mac.Write(b)
		return mac.Sum(nil)
	}
	var out []byte
	for a := seed; len(out) < size; {
		a = sum(a, nil)
		out = append(out, sum(a, seed)...)
	}
	return out[:size]
}
