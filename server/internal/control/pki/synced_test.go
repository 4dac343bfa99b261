package pki_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/control/pki"
)

// isOnlyInMemory asks whether the file system has yet to find a place for the file. Not all of them say.
func isOnlyInMemory(f *os.File) bool {
	const fiemap, delayed = 0xc020660b, 4
	m := struct {
		_, length        uint64
		_, _, extents, _ uint32
		_                [5]uint64
		flags, _, _, _   uint32
	}{length: 1, extents: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), fiemap, uintptr(unsafe.Pointer(&m)))
	return errno == 0 && m.flags&delayed != 0
}

func TestAnAuthorityAndItsCertificatesAreOnTheDiskOnceSaved(t *testing.T) {
	dir := t.TempDir()
	a, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(a.Save(dir+"/ca"), a.Issue(dir+"/gw1", "gw1"))
	paths, _ := filepath.Glob(dir + "/*/*")
	if err != nil || len(paths) != 5 {
		t.Fatalf("it wrote %q: %v", paths, err)
	}
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil || isOnlyInMemory(f) {
			t.Errorf("%s is not on the disk: %v", path, err)
		}
		f.Close()
	}
}

func TestAnAuthorityThatCouldNotBeSavedIsNotInTheNextOnesWay(t *testing.T) {
	dir := t.TempDir()
	for len(dir) < unix.PathMax-10 { // which leaves room for a directory, and for no file in it
		dir += "/" + strings.Repeat("d", min(200, unix.PathMax-10-len(dir)))
	}
	a, err := pki.NewAuthority()
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if err := a.Save(dir + "/ca"); !errors.Is(err, unix.ENAMETOOLONG) {
			t.Fatalf("it ended with: %v", errors.Unwrap(err))
		}
	}
}
