package relayhttp

import "io"

// See RFC 9113, sections 3.4, 4.1 and 6.
const (
	restOfPreface   = "SM\r\n\r\n"
	frameHeaderSize = 9
	// goAwayFrame has no error, and refuses no stream.
	goAwayFrame = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x7f\xff\xff\xff\x00\x00\x00\x00"

	typeHeaders, typeContinuation = 1, 9
	flagEndHeaders                = 4
)

// A goAwayReader passes on the frames of unencrypted HTTP/2, and at a drain puts a GOAWAY between two of them.
// net/http answers that as it does Shutdown, for this connection alone. A sideServer cannot
// have the connection, since the application's server has begun on it before its protocol is known.
type goAwayReader struct {
	client   io.Reader
	draining <-chan struct{} // nil once it has been obeyed

	ahead  []byte      // to be passed on before any more is read
	left   int         // of the current frame's payload
	open   bool        // a GOAWAY may follow that frame: not so before the first, nor within a block of headers
	header chan []byte // the next one, while it is being read
	err    error       // which cut that short
}

func newGoAwayReader(client io.Reader, draining <-chan struct{}) *goAwayReader {
	return &goAwayReader{client: client, draining: draining, left: len(restOfPreface)}
}

func (r *goAwayReader) Read(p []byte) (int, error) {
	if len(r.ahead) == 0 && r.left == 0 && (r.draining != nil || r.header != nil) {
		if err := r.nextFrame(); err != nil {
			return 0, err
		}
	}
	switch {
	case len(r.ahead) > 0:
		n := copy(p, r.ahead)
		r.ahead = r.ahead[n:]
		return n, nil
	case r.left == 0: // the GOAWAY has gone, so frames no longer matter
		return r.client.Read(p)
	}
	n, err := r.client.Read(p[:min(len(p), r.left)])
	r.left -= n
	return n, err
}

// nextFrame waits for the client's next header, or for a drain.
func (r *goAwayReader) nextFrame() error {
	if r.header == nil {
		r.header = make(chan []byte, 1)
		go r.readHeader(r.header) // it ends with the connection, at the latest
	}
	var draining <-chan struct{}
	if r.open {
		draining = r.draining
	}
	select {
	case <-draining:
		r.ahead, r.draining = []byte(goAwayFrame), nil
	case h := <-r.header:
		if r.header = nil; r.err != nil {
			return r.err
		}
		r.ahead, r.left = h, int(h[0])<<16|int(h[1])<<8|int(h[2])
		r.open = h[3] != typeHeaders && h[3] != typeContinuation || h[4]&flagEndHeaders != 0
	}
	return nil
}

func (r *goAwayReader) readHeader(done chan<- []byte) {
	h := make([]byte, frameHeaderSize)
	_, r.err = io.ReadFull(r.client, h)
	done <- h
}
