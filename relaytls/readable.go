package relaytls

import (
	"bytes"
	"crypto/x509"
	"sync"
)

// maxReadable bounds, in bytes, what is remembered of the issuers' certificates that have parsed. Clients choose what they present.
const maxReadable = 256 << 10

// readable spares most moves all but the client's own certificate, since a fleet's clients have few issuers.
var readable struct {
	sync.Mutex
	set  map[string]bool
	size int
}

// check fails if parse would.
func (f facts) check() error {
	var own []byte
	for _, c := range append([]chain{f.presented}, f.verified...) {
		for i, encoded := range c {
			if i == 0 && own != nil && bytes.Equal(encoded, own) || i > 0 && isReadable(encoded) {
				continue
			} else if _, err := x509.ParseCertificate(encoded); err != nil {
				return err
			} else if i == 0 {
				own = encoded
			} else {
				noteReadable(encoded)
			}
		}
	}
	return nil
}

func isReadable(encoded []byte) bool {
	readable.Lock()
	defer readable.Unlock()
	return readable.set[string(encoded)]
}

func noteReadable(encoded []byte) {
	readable.Lock()
	defer readable.Unlock()
	if readable.size += len(encoded); readable.set == nil || readable.size > maxReadable {
		readable.set, readable.size = map[string]bool{}, len(encoded)
	}
	readable.set[string(encoded)] = true
}
