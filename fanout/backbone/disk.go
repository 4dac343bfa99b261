package backbone

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
)

// tendInterval is how often the server looks for a failed write.
const tendInterval = time.Second

// tend restarts NATS after a failed write, since that takes no more messages until then. It waits
// for the disk to work, and serves what it has meanwhile. Nobody is ended, as by any restart.
func (s *Server) tend(ctx context.Context, in *instance) {
	defer close(s.stopped)
	var broken *nats.Subscription
	for ticks := time.Tick(tendInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			if in != nil {
				_ = in.memory.refresh(context.Background(), in.local) // it may be a message behind
				in.close()
				s.seal()
			}
			return
		}
		if in != nil {
			problem := in.nats.Healthz(&server.HealthzOptions{}).Error
			if !strings.Contains(problem, "write error") && in.nats.JetStreamEnabled() {
				continue
			} else if broken == nil {
				slog.Error("the log takes no messages until its disk works", "dir", s.dataDir, "err", problem)
				broken, _ = in.local.Subscribe(brokenSubject, func(m *nats.Msg) { _ = m.Respond([]byte(problem)) })
			}
			if tryDisk(s.dataDir) != nil {
				continue
			}
			in.close()
			broken = nil
		}
		var err error
		starting, cancel := context.WithTimeout(ctx, time.Minute)
		if in, err = s.start(starting); err != nil && ctx.Err() == nil {
			slog.Error("cannot restart the log", "dir", s.dataDir, "err", err)
		}
		cancel()
	}
}

// Ping fails unless the log answers, and has a disk that works.
func (c *Client) Ping(ctx context.Context) error {
	var problem error
	err := c.call(ctx, func(l *link) error {
		if _, err := l.head(); err != nil || !l.embedded {
			return err
		}
		reply, err := l.nc.RequestWithContext(l.ctx, brokenSubject, nil)
		if err == nil {
			problem = errors.New("backbone: the log cannot write: " + string(reply.Data))
		} else if !errors.Is(err, nats.ErrNoResponders) {
			return err
		}
		return nil
	})
	return errors.Join(err, problem)
}

// tryDisk writes more than the largest message.
func tryDisk(dir string) error {
	f, err := os.Create(filepath.Join(dir, "probe"))
	if err != nil {
		return err
	}
	_, err = f.Write(make([]byte, 2*MaxPublication))
	return errors.Join(err, f.Sync(), f.Close(), os.Remove(f.Name()))
}

// syncTree syncs all that NATS keeps in dir, and the directories that lead there.
func syncTree(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil || runtime.GOOS == "windows" {
		return err
	}
	for parent := dir; parent != filepath.Dir(parent); parent = filepath.Dir(parent) {
		_ = syncFile(parent) // one that cannot be opened was not made by this user
	}
	return filepath.WalkDir(filepath.Join(dir, server.JetStreamStoreDir), func(path string, _ fs.DirEntry, err error) error {
		if err == nil {
			err = syncFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func syncFile(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
