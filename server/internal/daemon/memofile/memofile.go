// Package memofile keeps on a node's disk what its daemon remembers of the fleet. The pinned memo ends with the
// boot, and without this a fleet that has rebooted would believe whatever old contents its store came back with.
package memofile

import (
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/server/internal/control/durable"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

const (
	// closePatience keeps a failing disk from holding up a daemon's restart.
	closePatience = 2 * time.Second
	// restPerGateway follows each write, which is as long as the fleet. At 500 it is 0.1 s.
	restPerGateway = 200 * time.Microsecond
)

// A File is safe for concurrent use.
type File struct {
	path     string
	log      *slog.Logger
	failures rate.Sometimes

	mu            sync.Mutex
	latest, tried store.Memory
	writing       chan struct{} // closed after the write that is under way; nil if there is none
}

// At returns the file at path, which need not exist.
func At(path string, log *slog.Logger) *File {
	return &File{path: path, log: log, failures: rate.Sometimes{Interval: time.Minute}}
}

// LastBoot returns what an earlier boot knew of this fleet, unless the daemon has a memory of this boot.
// If "relay init" has since made a new fleet for its VIPs, the same certificates may open that, and so only the revocations are left.
func (f *File) LastBoot(pinned store.Memory) (m store.Memory, found bool) {
	if pinned.Generation == "" {
		m = f.read()
	}
	sameVIP := func(vip netip.Addr) bool { return slices.Contains(pinned.Layout.VIPs, vip) }
	if m.Layout.HashKey != pinned.Layout.HashKey && slices.ContainsFunc(m.Layout.VIPs, sameVIP) {
		return store.Memory{Members: fleet.Members{Revoked: m.Members.Revoked}}, true
	}
	return m, m.Generation != "" && m.Layout.HashKey == pinned.Layout.HashKey && m.Members.Versions.Check() == nil
}

// contents has a checksum, since a memory that differs from the store in one bit would show that to be a backup.
type contents struct {
	Checksum uint32
	Memory   json.RawMessage
}

func encode(m store.Memory) ([]byte, error) {
	text, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	return json.Marshal(contents{crc32.ChecksumIEEE(text), text})
}

func decode(text []byte) (m store.Memory, err error) {
	var c contents
	if json.Unmarshal(text, &c) != nil || c.Checksum != crc32.ChecksumIEEE(c.Memory) {
		return m, errors.New("the file is damaged")
	}
	err = json.Unmarshal(c.Memory, &m)
	return m, err
}

func (f *File) read() (m store.Memory) {
	text, err := os.ReadFile(f.path)
	if err == nil {
		m, err = decode(text)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		f.log.Warn("cannot read what the last boot knew of the fleet, so the store is believed", "error", err)
		return store.Memory{}
	}
	return m
}

// Save returns at once, and has m written unless a later one comes first. A nil File keeps nothing.
func (f *File) Save(m store.Memory) {
	if f == nil || m.Generation == "" {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.latest = m
	f.startWrite()
}

func (f *File) startWrite() {
	m := f.latest
	if f.writing != nil || m.Generation == f.tried.Generation && m.Revision == f.tried.Revision {
		return
	}
	f.writing = make(chan struct{})
	go func() {
		f.write(m)
		time.Sleep(time.Duration(len(m.Members.Gateways)) * restPerGateway)
		f.mu.Lock()
		defer f.mu.Unlock()
		close(f.writing)
		f.tried, f.writing = m, nil
		f.startWrite()
	}()
}

// write leaves an older memory if it fails, which is worth as much as that of a host that was off.
func (f *File) write(m store.Memory) {
	text, err := encode(m)
	if err == nil {
		err = errors.Join(durable.MkdirAll(filepath.Dir(f.path), 0o755), durable.Write(f.path, text, 0o600))
	}
	if err != nil {
		f.failures.Do(func() {
			f.log.Warn("cannot save what this node knows of the fleet, which a reboot would lose", "error", err)
		})
	}
}

// Close flushes, if that does not take long.
func (f *File) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), closePatience)
	defer cancel()
	f.Flush(ctx)
}

// Flush waits until the disk has taken or refused all that has been saved so far, or ctx ends.
func (f *File) Flush(ctx context.Context) {
	for range 2 { // the write that is under way may be of an earlier memory
		f.mu.Lock()
		writing := f.writing
		f.mu.Unlock()
		if writing == nil {
			return
		}
		select {
		case <-writing:
		case <-ctx.Done():
		}
	}
}
