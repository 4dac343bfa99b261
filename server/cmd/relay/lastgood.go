package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/ops/config"
)

// A shutdown cannot be called off, so its drain must not depend on files that somebody may be halfway through changing.
// Each daemon keeps a copy of what it joined the fleet with. The drain uses that, and so does a daemon that starts meanwhile.

// A lastGood is that copy. Only root and the daemon's user can read it, who may read its key anyway.
type lastGood struct {
	Boot     string
	Settings map[string]string // from the variables and the file
	Stores   []string
	Identity pki.PEMs
}

// stateDir is no key of the file, which a shutdown does not read.
func stateDir() string { return cmp.Or(config.Getenv("state-dir"), "/var/lib/relay-host") }

// lastGoodDir is in memory by default, so that no key outlives its replacement on a disk.
func lastGoodDir() string { return cmp.Or(config.Getenv("state-dir"), "/run/relay-host") }

func lastGoodPath(daemon string) string {
	return filepath.Join(lastGoodDir(), daemon+"-last-good.json")
}

func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}

// keep saves it now, and after each renewal until ctx ends.
func (g lastGood) keep(ctx context.Context, daemon string, id *pki.Identity, log *slog.Logger) {
	save := func() {
		g.Boot, g.Identity = bootID(), id.PEMs()
		text, _ := json.Marshal(g) // it has only text
		draft := lastGoodPath(daemon) + ".new"
		err := errors.Join(os.MkdirAll(lastGoodDir(), 0o700), os.WriteFile(draft, text, 0o600))
		if err == nil {
			err = os.Rename(draft, lastGoodPath(daemon))
		}
		if err != nil {
			log.Warn("a shutdown's drain will depend on the configuration and the certificates' files", "error", err)
		}
	}
	<-id.Changed() // when it was loaded
	save()
	go func() {
		for {
			select {
			case <-id.Changed():
				save()
			case <-ctx.Done():
				return
			}
		}
	}()
}

// readLastGood returns no identity if none of those daemons has joined the fleet in this boot.
func readLastGood(daemons ...string) (lastGood, *pki.Identity) {
	for _, daemon := range daemons {
		var g lastGood
		if text, err := os.ReadFile(lastGoodPath(daemon)); err != nil || json.Unmarshal(text, &g) != nil || g.Boot != bootID() {
			continue
		}
		if id, err := g.Identity.Identity(); err == nil {
			return g, id
		}
	}
	return lastGood{}, nil
}

// askForLastGood has daemons start on their copies, until it is released or this process ends.
func askForLastGood() (release func() error, _ error) {
	dir, err := os.Open(lastGoodDir())
	if err == nil {
		err = unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
	}
	return dir.Close, err
}

func lastGoodIsAskedFor() bool {
	dir, err := os.Open(lastGoodDir())
	if err != nil {
		return false
	}
	defer dir.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(dir.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
