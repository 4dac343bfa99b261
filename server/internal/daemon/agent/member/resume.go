package member

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// errNewIncarnation has the agent start afresh.
var ErrNewIncarnation = errors.New("the gateway has a new incarnation")

// A new incarnation proves the last one dead, and has its clients reset. But pins can be removed
// while the sockets live on. So the incarnation is also noted on disk, with its boot.
type lifeNote struct {
	Boot        string
	Incarnation uint64
}

func (c Config) lifePath() string { return filepath.Join(c.StateDir, "incarnation.json") }

// ForgetIncarnation keeps [Resume] from bringing back an incarnation that was taken for dead.
func (c Config) ForgetIncarnation() {
	_ = os.Remove(c.lifePath()) // the store may have lost the death; if the note stays, a front retires the gate again
}

// ReadCensus is for a gateway that has lost its pins. It has yet to learn which planner to ask.
type ReadCensus func(ctx context.Context, buckets uint32) (c placement.Census, revision int64, err error)

// Resume gives a new gate the incarnation that this boot had before, if that is safe. It then returns errNewIncarnation.
func Resume(ctx context.Context, c Config, h *host.Host, m Memo, read ReadCensus) error {
	var was lifeNote
	if text, err := os.ReadFile(c.lifePath()); err == nil {
		_ = json.Unmarshal(text, &was) // only a crash tears it, and so it is of another boot
	}
	is := lifeNote{h.Boot, h.Gate.Incarnation()}
	if was == is {
		return nil
	}
	if was.Boot == is.Boot && (!m.Joined.Addr.IsValid() || m.Joined.Incarnation == was.Incarnation) { // a crash may have cut this short
		census, err := awaitCensus(ctx, c, read, m.Layout.Buckets)
		if err = cmp.Or(err, h.Gate.Clear()); err != nil { // a crash may have left half of the routes
			return err
		}
		self := steering.Peer{Addr: c.Addr, Incarnation: was.Incarnation}
		routes, found := readCopiedRoutes(h.RoutesFile, was)
		own, kept := copyPins(h).read()
		if found = found && kept && own.Joined == self && census.MayResumeWith(self, routes.Buckets); !found {
			routes = noRoutes()
		}
		if found || census.MayResume(self) {
			c.Log.Warn("the gate's pins were removed, so it is given its routes again", "incarnation", was.Incarnation, "from_copy", found)
			if err := writeRoutes(h.Gate, routes); err != nil {
				return err
			}
			if own.Memory = m.Memory; found { // so that it can give an emptied store its claims
				if err := h.Gate.WriteMemo(own); err != nil {
					return err
				}
			}
			return cmp.Or(h.Gate.Resume(was.Incarnation), ErrNewIncarnation)
		}
	}
	text, _ := json.Marshal(is) // it has no field that could fail
	if err := errors.Join(os.MkdirAll(c.StateDir, 0o755), os.WriteFile(c.lifePath(), text, 0o600)); err != nil {
		c.Log.Warn("could not note the incarnation, so removing the gate's pins would reset its clients", "error", err)
	}
	return nil
}

// awaitCensus waits for the store, without which a new gate has no members anyway. One that is being restored gives an empty census.
func awaitCensus(ctx context.Context, c Config, read ReadCensus, buckets uint32) (placement.Census, error) {
	for {
		census, _, err := read(ctx, buckets)
		if err == nil {
			return census, nil
		} else if errors.Is(err, store.ErrRestoring) {
			return placement.Census{}, nil
		}
		c.Log.Warn("the gate's pins were removed, and the store cannot yet say what it had", "error", err)
		if !tick.Wait(ctx, seldom) {
			return placement.Census{}, ctx.Err()
		}
	}
}
