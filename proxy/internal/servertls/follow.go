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
	"weak"

	"github.com/tidewater/relay/fanout/door"
)

const reloadInterval = time.Second

// A Followed value follows its files. While they are broken or half replaced, the last good one serves.
type Followed[T any] struct {
	paths []string
	parse func(texts [][]byte) (T, error)
	// unfit, if not nil, says why a value would fail its users just now. Such a one does not replace one that is fit.
	unfit func(T) error

	mu      sync.Mutex
	current T
	texts   [][]byte // what it was parsed from
	loaded  time.Time
	trouble string // that has been logged
}

// Follow reads files for the first time.
func Follow[T any](parse func(contents [][]byte) (T, error), paths ...string) (*Followed[T], error) {
	f := &Followed[T]{paths: paths, parse: parse}
	if err := f.load(); err != nil {
		return f, err
	}
	keepLooking(weak.Make(f))
	return f, nil
}

// keepLooking goes on for as long as anybody has the value. Were the files read only when it is used,
// a quiet process could miss a good version, and then go by the one before for as long as the next was broken.
func keepLooking[T any](used weak.Pointer[Followed[T]]) {
	time.AfterFunc(reloadInterval/2, func() {
		if f := used.Value(); f != nil {
			f.currentWithin(0)
			keepLooking(used)
		}
	})
}

// follow is Follow, for files of text.
func follow[T any](parse func(texts [][]byte) (T, error), paths ...string) (*Followed[T], error) {
	return Follow(func(contents [][]byte) (T, error) {
		var texts [][]byte
		for _, content := range contents {
			texts = append(texts, Clean(content))
		}
		return parse(texts)
	}, paths...)
}

func (f *Followed[T]) load() error {
	f.loaded = time.Now()
	var texts [][]byte
	for _, path := range f.paths {
		text, err := os.ReadFile(path)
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
	if f.unfit != nil && f.texts != nil {
		if err := f.unfit(value); err != nil && f.unfit(f.current) == nil {
			return fmt.Errorf("%s: %w", f.paths[0], err)
		} else if err != nil {
			slog.Error("a certificate that is out of date has replaced another", "file", f.paths[0], "error", err)
		}
	}
	f.current, f.texts = value, texts
	return nil
}

// Succeed takes over the value of one that has followed the same files, if only that is fit for use.
func (f *Followed[T]) Succeed(last *Followed[T]) {
	last.mu.Lock()
	value, texts := last.current, last.texts
	last.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unfit != nil && f.unfit(f.current) != nil && f.unfit(value) == nil {
		f.current, f.texts = value, texts
	}
}

// Current returns the very same value until the files change.
func (f *Followed[T]) Current() T { return f.currentWithin(reloadInterval) }

func (f *Followed[T]) currentWithin(age time.Duration) T {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.loaded) < age {
		return f.current
	}
	if err := f.load(); err == nil {
		f.trouble = ""
	} else if err.Error() != f.trouble {
		f.trouble = err.Error()
		slog.Warn("keeping the last certificate, list or secret", "error", err)
	}
	return f.current
}

// ReadText reads a file that Windows may have saved, with a byte order mark or in UTF-16.
func ReadText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return Clean(text), err
}

// Clean returns the text of such a file, or of several that have been joined. A mark would hide the certificate that follows it.
func Clean(content []byte) []byte {
	text := door.CleanSecret(content)
	if !bytes.Contains(text, []byte("-----BEGIN")) {
		return text
	}
	return []byte(plainPEM.Replace(string(text)))
}

// plainPEM also mends a line that ends with CR alone, which package pem does not take for one.
var plainPEM = strings.NewReplacer("\ufeff-----BEGIN", "-----BEGIN", "\r\n", "\r\n", "\r", "\n")
