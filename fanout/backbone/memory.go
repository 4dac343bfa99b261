package backbone

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout"
)

// A snapshot of a running log is just like its disk after a crash, and whoever saw what followed may be gone.
// So the log also keeps the mark of its latest message in its host's memory, which does not go back with the disk.
// If that is gone, the disk is believed: a power loss, or a new container, must end nobody.

const (
	// memoryFile, on the disk, has the path of the memory.
	memoryFile = "memory"

	refreshTimeout = 10 * time.Second
)

// A memory is a file that outlives the log's process, and not its host's kernel. A nil one remembers nothing.
type memory struct {
	mu   sync.Mutex
	file *os.File
	mark fanout.Mark
}

// recall returns the memory that the disk names, and why the disk is not to be believed, if it is not.
func (s *Server) recall(ctx context.Context, nc *nats.Conn) (m *memory, doubt string, err error) {
	if s.isCopy() {
		return nil, "is a copy", nil
	}
	path, _ := os.ReadFile(filepath.Join(s.dataDir, memoryFile)) // a new log has none, nor has one of an earlier release
	if m = openMemory(string(path)); m == nil {
		return nil, "", nil
	}
	held, err := holdsLocally(ctx, nc, m.mark)
	if err != nil || !held {
		m.close() // it is left as it is, in case that disk comes back again
		return nil, "is older than its host remembers", err
	}
	return m, "", nil
}

// localLink is for questions about the stream, before any router runs.
func localLink(ctx context.Context, nc *nats.Conn) (l *link, err error) {
	l = &link{ctx: ctx, nc: nc}
	if l.js, err = jetstream.New(nc); err != nil {
		return nil, err
	} else if l.stream, err = l.js.Stream(ctx, streamName); err != nil {
		return nil, err
	}
	l.log = identity(l.stream.CachedInfo())
	return l, nil
}

func holdsLocally(ctx context.Context, nc *nats.Conn, mark fanout.Mark) (bool, error) {
	l, err := localLink(ctx, nc)
	if errors.Is(err, jetstream.ErrStreamNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	held, _, err := l.holds(mark)
	return held, err
}

// follow keeps the memory up to date for as long as nc is open.
func (m *memory) follow(ctx context.Context, nc *nats.Conn) error {
	if m == nil {
		return nil
	}
	_, err := nc.Subscribe(storedSubject, func(stored *nats.Msg) {
		message, err := decode(stored)
		if err != nil { // word of a new identity
			_ = m.refresh(context.Background(), nc) // at worst, the next start changes that again
			return
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if message.Seq > m.mark.Seq {
			m.write(fanout.Mark{Log: m.mark.Log, Seq: message.Seq, Stamp: message.Stamp})
		}
	})
	return errors.Join(err, m.refresh(ctx, nc))
}

// refresh asks the stream for its identity and its latest message.
func (m *memory) refresh(ctx context.Context, nc *nats.Conn) error {
	if m == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	m.mu.Lock()
	defer m.mu.Unlock()
	l, err := localLink(ctx, nc)
	if err != nil {
		return err
	}
	last, found, err := l.askLeader(`{"last_by_subj":"` + publishSubject + `"}`)
	if found {
		m.write(fanout.Mark{Log: l.log, Seq: last.Seq, Stamp: stamp(last.Time)})
	} else if err == nil {
		m.write(fanout.Mark{Log: l.log})
	}
	return err
}

func (m *memory) write(mark fanout.Mark) {
	m.mark = mark
	b, _ := mark.AppendBinary(nil)
	_, _ = m.file.WriteAt(b, 0) // only the first needs room, and an empty file counts as none
}

func (m *memory) close() {
	if m != nil {
		m.file.Close()
	}
}

// startMemory returns a new memory, which the disk names, or nil.
func (s *Server) startMemory() *memory {
	m, err := newMemory()
	if m != nil {
		if err = replaceFile(filepath.Join(s.dataDir, memoryFile), func(string) string { return m.file.Name() }); err == nil {
			return m
		}
		m.close()
		_ = os.Remove(m.file.Name())
	}
	if err != nil {
		slog.Warn("the log cannot keep a note in $RUNTIME_DIRECTORY or /dev/shm, so a snapshot of its disk may go unnoticed", "err", err)
	}
	return nil
}
