package http1

import (
	"bytes"
	"errors"
	"strconv"

	"golang.org/x/net/http/httpguts"
)

// The reader of chunks in net/http keeps its place where no move could take it from, so they are followed here.

// A part is what comes next in a body.
type part byte

const (
	done part = iota
	sized
	untilClose
	chunkSize
	chunkData
	chunkEnd
	trailer
)

var errBadChunk = errors.New("a chunk is malformed")

// A body is how much of one is left.
type body struct {
	part part
	left uint64 // of sized or chunkData
}

// bodyOf takes what net/http has parsed, which allows no coding but chunks.
func bodyOf(codings []string, length int64) body {
	switch {
	case len(codings) > 0:
		return body{part: chunkSize}
	case length < 0:
		return body{part: untilClose}
	case length > 0:
		return body{sized, uint64(length)}
	}
	return body{}
}

func (b body) appendFraming(out []byte) []byte {
	switch b.part {
	case chunkSize:
		return appendField(out, "Transfer-Encoding", "chunked")
	case untilClose:
		return out
	default:
		return append(strconv.AppendUint(append(out, "Content-Length: "...), b.left, 10), "\r\n"...)
	}
}

// pass keeps the sizes of a response's chunks. It chooses its own for a request.
func (b *body) pass(out, in []byte, isRequest bool) (_ []byte, took int, err error) {
	if len(out) == 0 && (b.part == sized || b.part == untilClose) { // the bulk of a large body is not copied
		took = b.takeData(len(in))
		return in[:took], took, nil
	}
	for more := 1; more > 0 && b.part != done && err == nil; took += more {
		out, more, err = b.passPart(out, in[took:], isRequest)
	}
	return out, took, err
}

func (b *body) takeData(available int) int {
	if b.part == untilClose {
		return available
	}
	n := min(uint64(available), b.left)
	if b.left -= n; b.left == 0 && b.part == sized {
		b.part = done
	} else if b.left == 0 {
		b.part = chunkEnd
	}
	return int(n)
}

// passPart takes nothing of a line or a trailer until that is whole.
func (b *body) passPart(out, in []byte, isRequest bool) (_ []byte, took int, err error) {
	switch b.part {
	case chunkSize:
		if took, err = b.takeSize(in); b.part == chunkData && !isRequest {
			out = append(strconv.AppendUint(out, b.left, 16), "\r\n"...)
		}
		return out, took, err
	case chunkEnd:
		if len(in) < 2 {
			return out, 0, nil
		} else if string(in[:2]) != "\r\n" {
			return out, 0, errBadChunk
		}
		if b.part = chunkSize; !isRequest {
			out = append(out, "\r\n"...)
		}
		return out, 2, nil
	case trailer:
		size, err := headSize(in)
		if size == 0 {
			return out, 0, err
		}
		f := fields(in[:size])
		if err := f.check(); err != nil {
			return out, 0, err
		} else if isRequest && indexOfRequest(in[:size]) >= 0 {
			return out, 0, errBadChunk
		}
		b.part = done
		return append(f.append(append(out, "0\r\n"...), ofRequest), "\r\n"...), size, nil
	default:
		splits := isRequest && b.part == chunkData
		if took = b.takeData(len(in)); splits {
			return appendChunks(out, in[:took]), took, nil
		}
		return append(out, in[:took]...), took, nil
	}
}

// takeSize leaves out a chunk's extensions, which nothing uses and parsers disagree about.
func (b *body) takeSize(in []byte) (took int, err error) {
	end := bytes.IndexByte(in[:min(len(in), MaxHead)], '\n')
	if end < 0 && len(in) < MaxHead {
		return 0, nil
	} else if end < 1 || in[end-1] != '\r' {
		return 0, errBadChunk
	}
	digits, extensions, _ := bytes.Cut(in[:end-1], []byte(";"))
	size, err := strconv.ParseUint(string(bytes.TrimRight(digits, " \t")), 16, 63)
	if err != nil || !httpguts.ValidHeaderFieldValue(string(extensions)) {
		return 0, errBadChunk
	}
	if size == 0 {
		b.part = trailer
		return end + 1, nil
	}
	*b = body{chunkData, size}
	return end + 1, nil
}
