package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/control/durable"
)

// Linux lets any user bind the port of a service that is stopped. So the agent keeps each port for
// the last user who served it. It goes by name, since a dynamic user's number changes at each start.

// keptPorts is for the loop. It is on disk, because at a boot every service is stopped. A nil one keeps no port.
type keptPorts struct {
	path  string
	log   *slog.Logger
	from  uint16            // below it, root has already chosen who may listen
	given map[uint16]string // by the operator
	users map[uint16]string

	refusal   string // the latest
	refusedAt time.Duration

	unsaved atomic.Pointer[map[uint16]string]
	turn    sync.Mutex
	saving  sync.WaitGroup
}

func recallKeptPorts(c Config, from uint16) *keptPorts {
	k := &keptPorts{path: filepath.Join(c.StateDir, "ports.json"), log: c.Log, from: from, given: c.Workers.PortUsers, users: map[uint16]string{}}
	var saved map[uint16]string
	text, err := os.ReadFile(k.path)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		k.log.Error("cannot read whose the ports were, so each goes to the first user who serves it", "error", err)
	}
	maps.Copy(k.users, saved)
	return k
}

// keeps is false for an open port, on which anybody may listen.
func (l *loop) keeps(port uint16) bool {
	return l.kept != nil && (l.kept.given[port] != "" || port >= l.kept.from && !slices.Contains(l.listedPorts, port))
}

// checkKept fails if w's port is kept for another user.
func (l *loop) checkKept(w *worker) error {
	if w.uid == root || !l.keeps(w.port) {
		return nil
	}
	user, given := l.kept.given[w.port]
	if !given {
		user = l.kept.users[w.port]
	}
	if user == "" || user == fmt.Sprint(w.uid) || w.mayHave(owner{name: user}) {
		return nil
	}
	return fmt.Errorf("port %d is kept for user %s: to give it to %s, add %[1]d=%[3]s to port-user in the agent's configuration, and restart the agent", w.port, user, w.user)
}

// keptOut says why a worker is being refused, if one is. It would try several times a second.
func (l *loop) keptOut() string {
	if now()-l.kept.refusedAt > 5*time.Second {
		return ""
	}
	return l.kept.refusal
}

// keepPort is for a worker that owns its port. Root may only be standing in for the last user.
func (l *loop) keepPort(w *worker) {
	if !l.keeps(w.port) {
		return
	}
	k := l.kept
	unnamed := w.user == fmt.Sprint(w.uid) && w.user != k.given[w.port] // the lookup may have failed
	if last := k.users[w.port]; last == w.user || last != "" && (w.uid == root || unnamed) {
		return
	}
	k.users[w.port] = w.user
	if latest := maps.Clone(k.users); k.unsaved.Swap(&latest) == nil {
		k.saving.Go(k.save)
	}
}

func (k *keptPorts) save() {
	k.turn.Lock()
	defer k.turn.Unlock()
	text, err := json.Marshal(k.unsaved.Swap(nil))
	if err == nil {
		err = errors.Join(durable.MkdirAll(filepath.Dir(k.path), 0o755), durable.Write(k.path, text, 0o600))
	}
	if err != nil {
		k.log.Error("cannot save whose the ports are, which a restart would forget", "error", err)
	}
}
