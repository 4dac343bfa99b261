package http1

import (
	"bytes"
	"slices"
	"strconv"
)

// A server that leaves all or part of a body unread may take that for its next request, which nobody has routed.
// Connection: close stops it, but makes other servers drop a body that they have accepted, or the end of their answer.
// So it is the last resort, for a body that has a length and that the edge cannot vouch for. See journal/bugs/J40-connection-close-changes-the-backend.md.

// A risk is what a body could become if it is left unread.
type risk byte

const (
	harmless     risk = iota // at worst it spoils the method of the client's next request
	spoilsNext               // it has no request, but must not be followed by one
	hidesRequest             // or it has yet to arrive, and may
)

// riskOf takes what has arrived of the body. Chunks are written so that they hide nothing.
func riskOf(b body, in []byte) risk {
	switch {
	case b.part == done:
		return harmless
	case b.part != sized:
		return spoilsNext
	case b.left > uint64(len(in)) || indexOfRequest(in[:b.left]) >= 0:
		return hidesRequest
	case slices.ContainsFunc(in[:b.left], mayBeSpace):
		return spoilsNext
	}
	return harmless
}

// mayBeSpace includes all that is not ASCII, since Python also splits a line at 0x85 and 0xa0.
func mayBeSpace(c byte) bool { return c <= ' ' || c > '~' }

// methods has those that some server takes with no version after them, by their first letter.
var methods = [256][]string{'D': {"DELETE"}, 'G': {"GET"}, 'H': {"HEAD"}, 'O': {"OPTIONS"}, 'P': {"POST", "PUT", "PATCH"}, 'T': {"TRACE"}}

// indexOfRequest finds the first word that a request's line needs: a version, or a method and a space. It returns -1 if there is none.
func indexOfRequest(data []byte) int {
	const version = "HTTP/"
	for i, c := range data {
		if start := i + 1 - len(version); c == '/' && start >= 0 && bytes.EqualFold(data[start:i+1], []byte(version)) {
			return start
		}
		for _, method := range methods[c] {
			if end := i + len(method); end < len(data) && string(data[i:end]) == method && mayBeSpace(data[end]) {
				return i
			}
		}
	}
	return -1
}

// appendChunks ends a chunk in the middle of each such word. One that two calls share is split already.
func appendChunks(out, data []byte) []byte {
	for len(data) > 0 {
		size := len(data)
		if i := indexOfRequest(data); i >= 0 {
			size = i + 1
		}
		out = append(strconv.AppendUint(out, uint64(size), 16), "\r\n"...)
		out, data = append(append(out, data[:size]...), "\r\n"...), data[size:]
	}
	return out
}
