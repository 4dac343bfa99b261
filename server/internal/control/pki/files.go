package pki

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tidewater/relay/server/internal/control/textfile"
)

// files is what was last parsed from some files that may be replaced.
type files[T any] struct {
	paths   []string
	parse   func(contents [][]byte) (T, error)
	changed chan<- struct{}

	mu       sync.Mutex
	contents [][]byte
	parsed   T
}

// current ignores errors. Halfway through a rotation a file may be cut short,
// or a key not match its certificate, and then the last good contents serve.
func (f *files[T]) current() T {
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.refresh()
	return f.parsed
}

func (f *files[T]) lastGood() [][]byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.refresh()
	return f.contents
}

func (f *files[T]) refresh() (err error) {
	if len(f.paths) == 0 {
		return nil
	}
	contents := make([][]byte, len(f.paths))
	for i, path := range f.paths {
		if contents[i], err = textfile.Read(path); err != nil {
			return err
		}
	}
	if slices.EqualFunc(contents, f.contents, bytes.Equal) {
		return nil
	}
	parsed, err := f.parse(contents)
	if err == nil {
		f.contents, f.parsed = contents, parsed
		select {
		case f.changed <- struct{}{}:
		default:
		}
	}
	return err
}
