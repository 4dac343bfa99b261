package embedded

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/durable"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
)

// rulesFile has what the doors know of certificates. It outlasts the store's contents, since an empty store believes any node.
const rulesFile = "revoked.json"

func (m *member) recallRules() error {
	var rules pki.Rules
	text, err := os.ReadFile(m.disk.path(rulesFile))
	if err == nil {
		err = json.Unmarshal(text, &rules)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s: %w", m.disk.path(rulesFile), err)
	}
	m.identity.Heed(rules)
	return nil
}

// heedStore comes before every call, so that a certificate stops working as soon as this member has the write that ends it.
// It returns a view that is no newer than the rules.
func (g *guard) heedStore() (*backend, *store.View, error) {
	b := g.backend.Load()
	if b == nil {
		return nil, nil, errors.New("the member is starting")
	}
	now := b.view()
	stamp := now.Stamp()
	g.heeding.Lock()
	defer g.heeding.Unlock()
	if stamp != g.heeded {
		if g.id.Heed(now.Rules()); now.Err() == nil {
			g.heeded = stamp
		}
	}
	return b, now, now.Err()
}

// tendRules keeps the file up with the store, and the doors too while nobody calls, until ctx ends.
func (m *member) tendRules(ctx context.Context) {
	for saved := (pki.Rules{}); ; {
		_, _, _ = m.guard.heedStore() // while that fails, so does every call
		if rules := m.identity.Rules(); rules.NeedRoles != saved.NeedRoles || !slices.Equal(rules.Revoked, saved.Revoked) {
			text, err := json.Marshal(rules)
			if err == nil {
				err = durable.Write(m.disk.path(rulesFile), text, 0o600)
			}
			if err == nil {
				saved = rules
			} else {
				m.ruleFailures.Do(func() { m.Log.Warn("cannot save which certificates are revoked", "error", err) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(round):
		}
	}
}
