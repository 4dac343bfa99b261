package relayhttp

import (
	"bufio"
	"bytes"
	"net/http"
	"net/textproto"
	"strconv"
	"sync"
)

// A framing follows the requests that net/http is given, only to know where each
// ends. net/http reads ahead and cannot give bytes back, so no Read crosses an end.
// Where it cannot be sure of an end, the connection has no next request.
type framing struct {
	part    part
	head    []byte        // net/http limits it
	request *http.Request // read from head, once that is complete
	line    []byte        // what has arrived of a chunk's size, or of a trailer
	left    int64         // of a body, or of a chunk and its CRLF
}

type part uint8

const (
	inHead part = iota
	inBody
	inChunkSize
	inChunk
	inTrailer
	atEnd // of the request
	lost  // it is malformed
)

// take consumes the start of p, up to the end of a head or a request. It returns how
// much that was, and whether it completed a head.
func (f *framing) take(p []byte) (n int, complete bool) {
	switch f.part {
	case inHead:
		return f.takeHead(p)
	case inBody, inChunk:
		n = int(min(int64(len(p)), f.left))
		if f.left -= int64(n); f.left == 0 && f.part == inBody {
			f.part = atEnd
		} else if f.left == 0 {
			f.part = inChunkSize
		}
	case inChunkSize, inTrailer:
		n = lineLength(p)
		if f.line = append(f.line, p[:n]...); p[n-1] == '\n' {
			f.endLine()
		}
	}
	return n, false
}

func lineLength(p []byte) int {
	if i := bytes.IndexByte(p, '\n'); i >= 0 {
		return i + 1
	}
	return len(p)
}

func (f *framing) takeHead(p []byte) (n int, complete bool) {
	for n < len(p) {
		size := lineLength(p[n:])
		f.head, n = append(f.head, p[n:n+size]...), n+size
		if endsInBlankLine(f.head) {
			f.beginBody()
			return n, true
		}
	}
	return n, false
}

func endsInBlankLine(p []byte) bool {
	before := bytes.TrimSuffix(p[:len(p)-1], []byte("\r"))
	return p[len(p)-1] == '\n' && (len(before) == 0 || before[len(before)-1] == '\n')
}

var readers = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// beginBody asks net/http's own parser, so the two cannot disagree.
func (f *framing) beginBody() {
	reader := readers.Get().(*bufio.Reader)
	defer readers.Put(reader)
	reader.Reset(bytes.NewReader(f.head))
	r, err := http.ReadRequest(reader)
	switch f.request = r; {
	case err != nil:
		f.part = lost
	case len(r.TransferEncoding) > 0:
		f.part = inChunkSize
	case r.ContentLength > 0:
		f.part, f.left = inBody, r.ContentLength
	default:
		f.part = atEnd
	}
}

func (f *framing) endLine() {
	if f.part == inTrailer {
		f.endTrailerLine()
		return
	}
	line := bytes.TrimRight(f.line, "\r\n")
	f.line = nil
	digits, _, _ := bytes.Cut(line, []byte(";"))
	switch size, err := strconv.ParseUint(string(bytes.TrimRight(digits, " \t")), 16, 62); {
	case err != nil:
		f.part = lost
	case size == 0:
		f.part = inTrailer
	default:
		f.part, f.left = inChunk, int64(size)+int64(len("\r\n"))
	}
}

func (f *framing) endTrailerLine() {
	if !endsInBlankLine(f.line) {
		return
	}
	if f.part = lost; isTrailer(f.line) {
		f.part = atEnd
	}
}

// isTrailer reports whether net/http reads all of p, and no more. It stops
// at a line that is no field, and looks for CRLF CRLF even in the next request.
func isTrailer(p []byte) bool {
	if string(p) == "\r\n" {
		return true
	}
	_, err := textproto.NewReader(bufio.NewReader(bytes.NewReader(p))).ReadMIMEHeader()
	return err == nil && bytes.HasSuffix(p, []byte("\r\n\r\n"))
}
