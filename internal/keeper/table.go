//go:build linux

package keeper

import (
	"encoding/binary"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A Table says what has become of each socket since it was copied. Messages could not:
// the worker may exit before one is sent, and must not wait for an agent that is paused.
type Table struct{ fd int }

// A Row is what can change while no application has the socket. One that was never written is zero.
type Row struct {
	Held      bool // the copy is good
	Suspended bool
	_         [2]byte
	Epoch     uint32
	Handoff   uint64
	Unflushed uint32 // how much of the cargo's is left
	Failure   uint32
	_         [8]byte // so that no row crosses a page, and each is written whole
}

const rowSize = 32

// NewTable makes an empty table in memory.
func NewTable() (*Table, error) {
	fd, err := unix.MemfdCreate("relay-copies", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return &Table{fd}, nil
}

// FD returns the descriptor to send with Keep.
func (t *Table) FD() int { return t.fd }

func (t *Table) Write(row uint32, r Row) error {
	p, _ := binary.Append(nil, binary.BigEndian, r) // fails only for a type of no fixed size
	if n, err := unix.Pwrite(t.fd, p, int64(row)*rowSize); n != rowSize {
		return errors.Join(io.ErrShortWrite, err)
	}
	return nil
}

// Lock shows that the worker lives, until it closes any descriptor for the table. The kernel
// releases it at an exit, before the link ends.
func (t *Table) Lock() error {
	return os.NewSyscallError("fcntl", unix.FcntlFlock(uintptr(t.fd), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
}

func (t *Table) isLocked() bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(uintptr(t.fd), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

// Erase withdraws every copy, and closes the table.
func (t *Table) Erase() {
	_ = unix.Ftruncate(t.fd, 0) // needs no memory, so it cannot fail
	_ = unix.Close(t.fd)
}

func (t *Table) read(row uint32) (r Row) {
	p := make([]byte, rowSize)
	if n, _ := unix.Pread(t.fd, p, int64(row)*rowSize); n == rowSize {
		_, _ = binary.Decode(p, binary.BigEndian, &r)
	}
	return r
}

// inMemory is false of any file whose reads a worker could make wait.
func (t *Table) inMemory() bool {
	_, err := unix.FcntlInt(uintptr(t.fd), unix.F_GET_SEALS, 0)
	return err == nil
}
