// Package durable changes files so that a power loss leaves either the old contents or the new, and the new once the call has returned.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Write puts a new file at path in one step, so a reader never sees a part of it.
func Write(path string, data []byte, mode fs.FileMode) error {
	return replace(path, path+".new", data, mode, func(*os.File) error { return nil })
}

// Edit is like Write, but a file that exists keeps its owner, its mode, and any symbolic link to it.
func Edit(path string, data []byte, mode fs.FileMode) error {
	old, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Write(path, data, mode)
	} else if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return err
	}
	owner := old.Sys().(*syscall.Stat_t)
	// Its FILE.new may be somebody's work.
	return replace(path, path+".relay-draft", data, 0o600, func(f *os.File) error {
		return errors.Join(f.Chown(int(owner.Uid), int(owner.Gid)), f.Chmod(old.Mode()))
	})
}

func replace(path, draft string, data []byte, mode fs.FileMode, prepare func(*os.File) error) error {
	_ = os.Remove(draft) // a crash may have left one, with another mode; if it stays, the next step fails
	f, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, prepare(f), f.Sync(), f.Close()); err == nil {
		err = os.Rename(draft, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	return Sync(filepath.Dir(path))
}

// MkdirAll is [os.MkdirAll], synced.
func MkdirAll(dir string, mode fs.FileMode) error {
	parent := filepath.Dir(filepath.Clean(dir))
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := MkdirAll(parent, mode); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(dir, mode), Sync(parent))
}

// Sync waits until a file, or a directory's list of names, is on the disk.
func Sync(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
