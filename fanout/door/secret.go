package door

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// SecretVariable has the secret for a log or a client that is given no other.
const SecretVariable = "RELAY_LOG_SECRET"

// SecretFile is the name of the file in which a log keeps a secret that it has made. A [Dialer] reads no file of another name.
const SecretFile = "log-secret"

// ReadSecret returns the secret in a file, whichever editor has saved that.
func ReadSecret(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	secret := CleanSecret(text)
	if len(secret) == 0 {
		return nil, fmt.Errorf("%s is empty: put a secret in it, or remove it to have one made", path)
	}
	return secret, nil
}

// CleanSecret takes off what a file's encoding and line ends have added to a secret.
func CleanSecret(text []byte) []byte {
	text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // its decoders replace what they cannot read
	return bytes.TrimSpace(text)
}
