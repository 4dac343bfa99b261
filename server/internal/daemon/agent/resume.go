package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// A new incarnation proves the last one dead, and has its clients reset. But pins can be removed
// while the sockets live on. So the incarnation is also noted on disk, with its boot.
type lifeNote struct {
	Boot        string
	Incarnation uint64
}

func (c Config) lifePath() string { return filepath.Join(c.StateDir, "incarnation.json") }

// resume gives a new gate the incarnation that this boot had before, if that is safe. It then returns errNewIncarnation.
func resume(ctx context.Context, c Config, h *Host, m memo) error {
	var was lifeNote
	if text, err := os.ReadFile(c.lifePath()); err == nil {
		_ = json.Unmarshal(text, &was) // only a crash tears it, and so it is of another boot
	}
	is := lifeNote{h.Boot, h.Gate.Incarnation()}
	if was == is {
		return nil
	}
	if was.Boot == is.Boot && !m.Joined.Addr.IsValid() {
		if may, err := mayResume(ctx, c, was.Incarnation, m.Layout.Buckets); err != nil {
			return err
		} else if may {
			c.Log.Warn("the gate's pins were removed, so it takes its buckets from the store", "incarnation", was.Incarnation)
			return cmp.Or(h.Gate.Resume(was.Incarnation), errNewIncarnation)
		}
	}
	text, _ := json.Marshal(is) // it has no field that could fail
	if err := errors.Join(os.MkdirAll(c.StateDir, 0o755), os.WriteFile(c.lifePath(), text, 0o600)); err != nil {
		c.Log.Warn("could not note the incarnation, so removing the gate's pins would reset its clients", "error", err)
	}
	return nil
}

// mayResume waits for the store, without which a new gate has no routes anyway.
func mayResume(ctx context.Context, c Config, incarnation uint64, buckets uint32) (bool, error) {
	for {
		census, _, err := c.Store.Census(ctx, buckets)
		if err == nil || errors.Is(err, store.ErrRestoring) {
			return err == nil && census.MayResume(steering.Peer{Addr: c.Addr, Incarnation: incarnation}), nil
		}
		c.Log.Warn("the gate's pins were removed, and the store cannot yet say what it had", "error", err)
		if !tick.Wait(ctx, seldom) {
			return false, ctx.Err()
		}
	}
}
