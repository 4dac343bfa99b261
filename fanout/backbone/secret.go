package backbone

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/door"
)

// RequireSecret admits only clients that were made with the same [Secret]. An empty one leaves it to [Start].
func RequireSecret(secret string) Option { return func(s *Server) { s.secret = []byte(secret) } }

// Secret has a client and its log prove the secret to each other, without sending it, and encrypts their traffic.
// The client believes no other log. An empty one leaves it to [NewClient].
func Secret(secret string) nats.Option {
	if secret == "" {
		return func(*nats.Options) error { return nil }
	}
	return nats.SetCustomDialer(&door.Dialer{Secret: door.CleanSecret([]byte(secret)), Strict: true})
}

// givenSecret returns own, or else the environment's.
func givenSecret(own []byte) []byte {
	return door.CleanSecret([]byte(cmp.Or(string(own), os.Getenv(door.SecretVariable))))
}

// findSecret returns the file that has the secret, unless the log has been given one.
func (s *Server) findSecret() (file string, err error) {
	if s.secret = givenSecret(s.secret); len(s.secret) > 0 {
		return "", nil
	} else if file, err = filepath.Abs(filepath.Join(s.dataDir, door.SecretFile)); err != nil {
		return "", err
	}
	if s.secret, err = door.ReadSecret(file); errors.Is(err, os.ErrNotExist) {
		s.secret = []byte(rand.Text())
		err = replaceFile(file, func(string) string { return string(s.secret) + "\n" })
	}
	if err != nil {
		return "", fmt.Errorf("the log's secret: %w", err)
	}
	slog.Info("clients on other hosts, or of other users, need the log's secret in $"+door.SecretVariable, "file", file)
	return file, nil
}

// Secret returns what the server's clients must prove.
func (s *Server) Secret() string { return string(s.secret) }
