package embedded

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// A disk cannot show that it has not been rolled back, but the host's memory can. Before any byte from etcd leaves
// the host, a bookmark notes in the run directory where its log ends. A log that still has that record has forgotten
// no vote and no write, so its member is as good as one that never stopped.
type bookmark struct {
	path string
	disk disk

	mu     sync.Mutex
	kept   *os.File // nil unless the disk is known to be good
	log    *os.File // its last segment
	offset int64    // of the next record in that
}

// A place is the start of a record, which has a checksum of the whole log up to it.
type place struct {
	Boot, Segment string
	Offset        int64
	Start         []byte
}

// Each record follows eight bytes that give its length and its padding.
const frameSize, startSize = 8, 16

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, no place is believed
	return string(id)
})

// isUnbroken reports whether the member needs no vetting.
func (m *member) isUnbroken() bool {
	if !m.disk.usable() || !m.bookmark.holds() {
		return false
	}
	own, err := m.disk.read()
	return err == nil && own.Original && m.checkOwner(own) == nil
}

// holds reports whether the disk has all that it had when etcd last spoke, in this boot.
func (b *bookmark) holds() bool {
	var p place
	text, _ := os.ReadFile(b.path)
	if json.NewDecoder(bytes.NewReader(text)).Decode(&p) != nil || p.Boot == "" || p.Boot != bootID() {
		return false
	}
	log, err := os.Open(filepath.Join(b.disk.path(logDir), p.Segment))
	if err != nil {
		return false
	}
	defer log.Close()
	start := make([]byte, startSize)
	_, err = log.ReadAt(start, p.Offset)
	return err == nil && bytes.Equal(start, p.Start)
}

// keep begins to follow the log, which must lack nothing that this member has acknowledged.
func (b *bookmark) keep() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.kept != nil {
		return nil
	}
	var err error
	if b.kept, err = os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil || b.moveToEnd() != nil {
		return b.forgetLocked()
	}
	return nil
}

// advance fails only if it would leave a stale place behind.
func (b *bookmark) advance() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.kept != nil && b.moveToEnd() != nil {
		return b.forgetLocked()
	}
	return nil
}

func (b *bookmark) moveToEnd() error {
	var last place
	for {
		start := make([]byte, startSize)
		_, err := b.log.ReadAt(start, b.offset)
		if b.log == nil || errors.Is(err, io.EOF) { // etcd cuts the zeros off a segment that is full
			if found, err := b.openNewerSegment(); err != nil {
				return err
			} else if found {
				continue
			}
			break
		} else if err != nil {
			return err
		}
		frame := binary.LittleEndian.Uint64(start)
		if frame == 0 {
			break
		}
		last = place{bootID(), filepath.Base(b.log.Name()), b.offset, start}
		b.offset += frameSize + int64(frame&(1<<56-1)) + int64(frame>>56&7)
	}
	if last.Start == nil {
		return nil
	}
	text, _ := json.Marshal(last) // it has only plain values
	_, err := b.kept.WriteAt(text, 0)
	return err
}

func (b *bookmark) openNewerSegment() (found bool, _ error) {
	files, err := os.ReadDir(b.disk.path(logDir))
	files = slices.DeleteFunc(files, func(f os.DirEntry) bool { return filepath.Ext(f.Name()) != ".wal" })
	if err != nil || len(files) == 0 {
		return false, errors.Join(os.ErrNotExist, err)
	}
	newest := filepath.Join(b.disk.path(logDir), files[len(files)-1].Name())
	if b.log != nil && b.log.Name() == newest {
		return false, nil
	}
	b.log.Close()
	b.offset = 0
	b.log, err = os.Open(newest)
	return err == nil, err
}

func (b *bookmark) forget() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.forgetLocked()
}

func (b *bookmark) forgetLocked() error {
	b.kept.Close()
	b.log.Close()
	b.kept, b.log = nil, nil
	return os.RemoveAll(b.path)
}

// fromEtcd is etcd's end of a door.
type fromEtcd struct {
	net.Conn
	bookmark *bookmark
}

func (c fromEtcd) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err := c.bookmark.advance(); err != nil {
		return 0, err
	}
	return n, err
}
