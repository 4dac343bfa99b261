package servertls

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater/relay/fanout/door"
)

const reloadInterval = time.Second

// A Followed value follows its files. While they are broken or half replaced, the last good one serves.
type Followed[T any] struct {
	paths []string
	parse func(texts [][]byte) (T, error)

	mu      sync.Mutex
	current T
	texts   [][]byte // what it was parsed from
	loaded  time.Time
}

func follow[T any](parse func(texts [][]byte) (T, error), paths ...string) (*Followed[T], error) {
	f := &Followed[T]{paths: paths, parse: parse}
	return f, f.load()
}

func (f *Followed[T]) load() error {
	f.loaded = time.Now()
	var texts [][]byte
	for _, path := range f.paths {
		text, err := ReadText(path)
		if err != nil {
			return err
		}
		texts = append(texts, text)
	}
	if slices.EqualFunc(texts, f.texts, bytes.Equal) {
		return nil
	}
	value, err := f.parse(texts)
	if err != nil {
		return fmt.Errorf("%s: %w", strings.Join(f.paths, " and "), err)
	}
	f.current, f.texts = value, texts
	return nil
}

// Current returns the very same value until the files change.
func (f *Followed[T]) Current() T {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.loaded) >= reloadInterval {
		if err := f.load(); err != nil {
			slog.Warn("keeping the last certificate or secret", "error", err)
		}
	}
	return f.current
}

// ReadText reads a file that Windows may have saved, with a byte order mark or in UTF-16.
func ReadText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return door.CleanSecret(text), err
}
