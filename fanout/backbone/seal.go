package backbone

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/nats-io/nats-server/v2/server"
)

// A log that was restored from a copy may lack messages that nobody remembers. So it keeps a seal: a file that
// says when it was itself made, which no copy of it can repeat. A crash or a power loss leaves that true.
// It is replaced at each start and stop, so that a restore which skips unchanged files does not skip this one.

func (s *Server) sealPath() string {
	return filepath.Join(s.dataDir, server.JetStreamStoreDir, server.DEFAULT_GLOBAL_ACCOUNT, "streams", streamName, "seal")
}

// isCopy is false for a log with no seal, which is new or of an earlier release.
func (s *Server) isCopy() bool {
	said, err := os.ReadFile(s.sealPath())
	return err == nil && string(said) != birth(s.sealPath())
}

// seal comes only once a copy has its new identity on disk. If it fails, the old seal stays, and says what it did.
func (s *Server) seal() {
	if err := replaceFile(s.sealPath(), birth); err != nil {
		slog.Warn("cannot seal the log", "err", err)
	}
}

// replaceFile leaves the old file or the new, on disk. content is given the new one's temporary path.
func replaceFile(path string, content func(path string) string) error {
	next := path + ".new"
	_ = os.Remove(next) // it may be left from a crash
	f, err := os.OpenFile(next, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		_, err = f.WriteString(content(next))
		err = errors.Join(err, f.Sync(), f.Close())
	}
	if err == nil {
		err = os.Rename(next, path)
	}
	if err == nil {
		_ = syncFile(filepath.Dir(path)) // not every system can
	}
	return err
}
