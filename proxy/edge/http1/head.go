package http1

import (
	"bufio"
	"bytes"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
)

// MaxHead bounds a head, a trailer and a chunk's first line. A caller must be able to hold more than this.
const MaxHead = 32 << 10

var (
	errTooLong  = errors.New("the head is longer than 32 KiB")
	errBadField = errors.New("a header is malformed, or folded over two lines")
)

// headSize returns how much of in is lines up to an empty one, or zero if that has yet to come.
func headSize(in []byte) (size int, err error) {
	for line := range bytes.Lines(in[:min(len(in), MaxHead)]) {
		if size += len(line); string(line) == "\r\n" || string(line) == "\n" {
			return size, nil
		}
	}
	if len(in) >= MaxHead {
		return 0, errTooLong
	}
	return 0, nil
}

// A reader gives net/http a head that is whole.
type reader struct {
	source   bytes.Reader
	buffered bufio.Reader
}

var readers = sync.Pool{New: func() any { return new(reader) }}

func parse[T any](head []byte, read func(*bufio.Reader) (T, error)) (T, error) {
	r := readers.Get().(*reader)
	defer readers.Put(r)
	r.source.Reset(head)
	r.buffered.Reset(&r.source)
	return read(&r.buffered)
}

// fields are the lines of a head after its first. They are passed on in their own order and case, on which small devices rely.
type fields string

func fieldsOf(head []byte) fields { return fields(head[bytes.IndexByte(head, '\n')+1:]) }

func (f fields) all() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for line := range strings.Lines(string(f)) {
			if line = strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r"); line == "" {
				return
			}
			name, value, ok := strings.Cut(line, ":")
			if !ok {
				name = "" // which check refuses
			}
			if !yield(name, strings.Trim(value, " \t")) {
				return
			}
		}
	}
}

// check refuses what net/http would bear with, and others read in their own ways: a folded line, or a space before a colon.
func (f fields) check() error {
	for name, value := range f.all() {
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return errBadField
		}
	}
	return nil
}

func (f fields) has(wanted string) bool {
	for name := range f.all() {
		if strings.EqualFold(name, wanted) {
			return true
		}
	}
	return false
}

// append leaves out the fields that are for one hop, and those in own, which the edge writes itself.
func (f fields) append(out []byte, own []string) []byte {
	var named map[string]bool // by Connection
	for name, value := range f.all() {
		if !strings.EqualFold(name, "Connection") {
			continue
		}
		for token := range tokens(value) {
			if isAmong(token, perHop) || strings.EqualFold(token, "close") {
				continue
			} else if named == nil {
				named = map[string]bool{}
			}
			named[strings.ToLower(token)] = true
		}
	}
	for name, value := range f.all() {
		if !isAmong(name, perHop) && !isAmong(name, own) && (named == nil || !named[strings.ToLower(name)]) {
			out = appendField(out, name, value)
		}
	}
	return out
}

var (
	perHop  = []string{"Connection", "Keep-Alive", "Proxy-Connection", "Upgrade"}
	framing = []string{"Content-Length", "Transfer-Encoding"}
	// ofRequest has the other names for a client's address too, since some servers prefer them to X-Forwarded-For.
	ofRequest = append([]string{"Host", "X-Forwarded-For", "X-Forwarded-Proto", "Forwarded", "X-Real-IP"}, framing...)
)

// isAmong takes _ for -, as servers in the manner of CGI do.
func isAmong(name string, names []string) bool {
	return slices.ContainsFunc(names, func(other string) bool {
		return len(name) == len(other) && strings.EqualFold(strings.ReplaceAll(name, "_", "-"), other)
	})
}

func tokens(list string) iter.Seq[string] {
	return strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' || r == ' ' || r == '\t' })
}

func appendAll(out []byte, texts ...string) []byte {
	for _, text := range texts {
		out = append(out, text...)
	}
	return out
}

func appendField(out []byte, name, value string) []byte {
	return appendAll(out, name, ": ", value, "\r\n")
}

// endHead says what becomes of the connection.
func endHead(out []byte, upgrade string, ends, isOld bool) []byte {
	switch {
	case upgrade != "":
		out = appendField(appendField(out, "Upgrade", upgrade), "Connection", "Upgrade")
	case ends:
		out = appendField(out, "Connection", "close")
	case isOld:
		out = appendField(out, "Connection", "keep-alive")
	}
	return append(out, "\r\n"...)
}
