// Package hello reads what a TLS client asks for in its ClientHello, without answering it.
// Package crypto/tls cannot: it blocks for the rest of a hello, and does not show the sizes of records.
package hello

const (
	headerSize    = 5
	typeHandshake = 22
	typeHello     = 1

	// MaxSize bounds a hello, with its records' headers. One with post-quantum keys has 2 KiB.
	MaxSize = 64 << 10
	// maxRecord is the most plaintext that any record has.
	maxRecord = 1 << 14

	serverName        = 0  // RFC 6066
	maxFragmentLength = 1  // RFC 6066
	recordSizeLimit   = 28 // RFC 8449
)

// A Hello is zero if the stream does not begin with one that can be read.
type Hello struct {
	ServerName string
	// FragmentLength and RecordLimit are zero unless it wants small records.
	FragmentLength, RecordLimit int
}

// MaxPlaintext is how much data the client wants in a record, or zero if any size will do.
func (h Hello) MaxPlaintext(tls13 bool) int {
	size := h.RecordLimit
	if size == 0 {
		return h.FragmentLength
	} else if tls13 {
		size-- // it counts the record's type
	}
	return size
}

// A Reader collects the start of a stream, however TCP and TLS have cut it up.
type Reader struct {
	stream  []byte
	next    int    // where in stream the first record that is not in message begins
	message []byte // the contents of those before
	done    bool
}

// Add takes more of the stream, and reports whether that is enough. From then on it takes no more.
func (r *Reader) Add(p []byte) (done bool) {
	if r.done {
		return true
	}
	r.stream = append(r.stream, p...)
	for rest := r.stream[r.next:]; len(rest) > 0 && !r.done; rest = r.stream[r.next:] {
		if r.done = rest[0] != typeHandshake || len(rest) > 1 && rest[1] != 3; r.done {
			break
		}
		record := field(rest)
		record.skip(headerSize - 2)
		content := record.take(2)
		if content == nil {
			break
		}
		r.next, r.message = r.next+headerSize+len(content), append(r.message, content...)
		r.done = len(content) == 0 || r.message[0] != typeHello || r.body() != nil
	}
	r.done = r.done || len(r.stream) >= MaxSize
	return r.done
}

// Bytes returns all that has been added.
func (r *Reader) Bytes() []byte { return r.stream }

func (r *Reader) body() field {
	if len(r.message) == 0 || r.message[0] != typeHello {
		return nil
	}
	message := field(r.message[1:])
	return message.take(3)
}

// Hello returns what the client has asked for.
func (r *Reader) Hello() (h Hello) {
	body := r.body()
	body.skip(2 + 32) // the version and the random
	body.take(1)      // the session
	body.take(2)      // the suites
	body.take(1)      // the compression methods
	for extensions := body.take(2); len(extensions) > 0; {
		kind := extensions.number(2)
		switch value := extensions.take(2); kind {
		case serverName:
			if names := value.take(2); names.number(1) == 0 {
				h.ServerName = string(names.take(2))
			}
		case maxFragmentLength:
			if code := value.number(1); code >= 1 && code <= 4 {
				h.FragmentLength = 256 << code
			}
		case recordSizeLimit:
			if limit := value.number(2); limit >= 64 && limit < maxRecord {
				h.RecordLimit = limit
			}
		}
	}
	return h
}

// A field is what is left to read of one. Reading past its end makes it nil.
type field []byte

func (f *field) skip(n int) field {
	if n < 0 || n > len(*f) {
		*f = nil
		return nil
	}
	skipped := (*f)[:n]
	*f = (*f)[n:]
	return skipped
}

// number returns -1 past the end.
func (f *field) number(size int) (n int) {
	digits := f.skip(size)
	if digits == nil {
		return -1
	}
	for _, digit := range digits {
		n = n<<8 | int(digit)
	}
	return n
}

// take returns a field that follows its length, which has that size.
func (f *field) take(size int) field { return f.skip(f.number(size)) }
