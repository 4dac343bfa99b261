package backbone

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const memoryPrefix = "fanout-log-"

// newMemory prefers the directory that systemd gives a unit, which empties /dev/shm of a dynamic user's files.
func newMemory() (*memory, error) {
	unit, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	file, err := os.CreateTemp(cmp.Or(unit, "/dev/shm"), memoryPrefix)
	if err != nil {
		return nil, err
	}
	return &memory{file: file}, nil
}

// openMemory takes only a file of this user's. After a reboot, anybody may make one of that name.
func openMemory(path string) *memory {
	if !strings.HasPrefix(filepath.Base(path), memoryPrefix) {
		return nil
	}
	file, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	m := &memory{file: file}
	var stat syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &stat) == nil && int(stat.Uid) == os.Geteuid() && stat.Nlink == 1 && stat.Mode&syscall.S_IFMT == syscall.S_IFREG {
		if b, err := io.ReadAll(io.LimitReader(file, 64)); err == nil && len(b) > 0 && m.mark.UnmarshalBinary(b) == nil {
			return m
		}
	}
	m.close()
	return nil
}
