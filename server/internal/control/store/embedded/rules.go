package embedded

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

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

// tendRules keeps the doors up with the store, until ctx ends.
func (m *member) tendRules(ctx context.Context, server *etcdserver.EtcdServer) {
	for unsaved := false; ; {
		if unsaved = m.identity.Heed(store.RulesIn((&view{ctx: ctx, server: server}).read)) || unsaved; unsaved {
			text, err := json.Marshal(m.identity.Rules())
			if err == nil {
				err = durable.Write(m.disk.path(rulesFile), text, 0o600)
			}
			if unsaved = err != nil; unsaved {
				m.ruleFailures.Do(func() { m.Log.Warn("cannot save which certificates are revoked", "error", err) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second / 2):
		}
	}
}
