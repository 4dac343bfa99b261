package embedded

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/tidewater/relay/server/internal/control/durable"
)

const databaseFile, logDir = "member/snap/db", "member/wal"

// A disk is a member's data directory.
type disk string

func (d disk) path(name string) string { return filepath.Join(string(d), name) }

func (d disk) has(name string) bool {
	_, err := os.Stat(d.path(name))
	return err == nil
}

// usable is false for what a learner left before it had caught up, which may
// not even say who the members are.
func (d disk) usable() bool { return wal.Exist(d.path(logDir)) && !d.learning() }

func (d disk) learning() bool { return d.has("learning") }

func (d disk) beginLearning() error {
	return durable.Write(d.path("learning"), nil, 0o600)
}

func (d disk) endLearning() error {
	return errors.Join(os.RemoveAll(d.path("learning")), durable.Sync(string(d)))
}

// discard keeps the last data that it was given, for an operator to look at.
func (d disk) discard() error {
	if d.has("member") {
		if err := errors.Join(os.RemoveAll(d.path("discarded")), os.Rename(d.path("member"), d.path("discarded"))); err != nil {
			return err
		}
	}
	return d.endLearning()
}
