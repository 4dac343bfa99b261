package accesslog

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const (
	// Stdout is the path for that.
	Stdout = "-"
	// atomicWrite is the most that a pipe keeps together, if other workers write to it too.
	atomicWrite = 4096
	// A pipe that nobody reads must fail to open, and not wait.
	appending = os.O_WRONLY | os.O_APPEND | syscall.O_NONBLOCK
)

// A file is whatever has a path at the time of each write, so rotation needs no signal. Several workers may share it.
type file struct {
	open *os.File
	info fs.FileInfo
	torn bool // it ends with part of a line, as when the disk filled
}

// write returns how many bytes it has written as whole lines.
func (f *file) write(path string, lines []byte) (written int, _ error) {
	if err := f.follow(path); err != nil {
		return 0, err
	}
	if f.torn {
		if _, err := f.open.WriteString("\n"); err != nil {
			return 0, err
		}
		f.torn = false
	}
	for written < len(lines) {
		some := lines[written:]
		if !f.info.Mode().IsRegular() && len(some) > atomicWrite {
			some = some[:cmp.Or(wholeLines(some[:atomicWrite]), bytes.IndexByte(some, '\n')+1)]
		}
		n, err := f.open.Write(some)
		whole := wholeLines(some[:n])
		if written += whole; err != nil {
			f.torn = whole < n
			return written, err
		}
	}
	return written, nil
}

func (f *file) follow(path string) (err error) {
	open := os.Stdout
	if path != Stdout {
		if now, err := os.Stat(path); err == nil && f.open != nil && os.SameFile(now, f.info) {
			return nil
		} else if open, err = os.OpenFile(path, appending|os.O_CREATE, 0o640); err != nil { //nolint:gosec // a group may read logs
			return err
		}
	}
	if open == f.open {
		return nil
	} else if f.open != nil && f.open != os.Stdout {
		_ = f.open.Close()
	}
	*f = file{}
	if f.info, err = open.Stat(); err == nil {
		f.open = open
	}
	return err
}

// Check returns why no log could be written at path. It leaves nothing behind, since whoever checks may not be who will write.
func Check(path string) error {
	if path == "" || path == Stdout {
		return nil
	} else if info, err := os.Stat(path); err == nil && info.Mode()&fs.ModeNamedPipe != 0 {
		return nil // its reader would take a close for the end
	}
	trial, err := os.OpenFile(path, appending, 0)
	if !errors.Is(err, fs.ErrNotExist) {
		if err == nil {
			return trial.Close()
		}
		return err
	}
	if trial, err = os.CreateTemp(filepath.Dir(path), ".check"); err != nil {
		return &fs.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)}
	}
	return errors.Join(trial.Close(), os.Remove(trial.Name()))
}
