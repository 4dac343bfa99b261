package servertls

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"sync"
	"time"

	"github.com/tidewater/relay/fanout/door"
)

const reloadInterval = time.Second

var beginning = regexp.MustCompile(`(?m)^-----BEGIN CERTIFICATE-`)

// Files name a certificate chain and its private key, in PEM. They may be one file.
type Files struct{ Cert, Key string }

// A Certificate follows its files. While they are broken or half replaced, the last good one serves.
type Certificate struct {
	files Files

	mu         sync.Mutex
	current    *tls.Certificate
	chain, key []byte // what it was parsed from
	loaded     time.Time
}

// Load reads a certificate for the first time.
func Load(files Files) (*Certificate, error) {
	c := &Certificate{files: files}
	return c, c.load()
}

func (c *Certificate) load() error {
	c.loaded = time.Now()
	chain, errChain := ReadText(c.files.Cert)
	key, errKey := ReadText(c.files.Key)
	if err := cmp.Or(errChain, errKey); err != nil {
		return err
	}
	if c.current != nil && bytes.Equal(chain, c.chain) && bytes.Equal(key, c.key) {
		return nil
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err == nil && len(beginning.FindAll(chain, -1)) > len(pair.Certificate) { // which it passes over
		err = errors.New("a certificate is cut short, or malformed")
	}
	if err != nil {
		return fmt.Errorf("%s and %s: %w", c.files.Cert, c.files.Key, err)
	}
	c.current, c.chain, c.key = &pair, chain, key
	return nil
}

// Current returns the same pointer until the files change.
func (c *Certificate) Current() *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.loaded) >= reloadInterval {
		if err := c.load(); err != nil {
			slog.Warn("keeping the last certificate", "error", err)
		}
	}
	return c.current
}

// ReadText reads a file that Windows may have saved, with a byte order mark or in UTF-16.
func ReadText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return door.CleanSecret(text), err
}
