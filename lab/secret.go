package lab

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
)

func (l *Lab) logSecretFile() string { return filepath.Join(l.Dir(), "log-secret") }

// makeLogSecret takes the proxies' secret if the caller has given one, since they inherit that, and prove it to their log.
func (l *Lab) makeLogSecret(context.Context) error {
	secret := []byte(cmp.Or(os.Getenv("RELAY_PROXY_SECRET"), rand.Text()))
	onItsDisk := filepath.Join(l.backbone.diskDir(), "log-secret") // where a log that is restarted by hand finds it
	return errors.Join(os.WriteFile(l.logSecretFile(), secret, 0o600), os.WriteFile(onItsDisk, secret, 0o600))
}

// logSecret returns the setting that lets a program use the lab's message log, or run one for other nodes.
func (l *Lab) logSecret() string {
	secret, _ := os.ReadFile(l.logSecretFile()) // an older build's lab has none
	return "RELAY_LOG_SECRET=" + string(secret)
}
