package relaytls

import (
	"io"
	"iter"
	"net"

	"github.com/tidewater/relay/internal/hello"
	"github.com/tidewater/relay/internal/layer"
)

// A hello's random follows the message's type, length and version.
const (
	randomOffset = 1 + 3 + 2
	randomEnd    = randomOffset + 32
)

// A tap is the connection that crypto/tls shakes hands on. crypto/tls reads
// ahead and cannot give bytes back, so the tap never lets a Read cross the end
// of a record. What the peer sent behind its Finished stays in input.
type tap struct {
	net.Conn
	input    *layer.Input
	left     int // of the record being read
	isClient bool
	hello    hello.Reader // the client's, if this is the server

	sent                []byte     // everything written
	typ                 recordType // of the record being read
	peerHello           []byte     // its start, through the random
	receivedSinceChange uint64     // records since the peer's ChangeCipherSpec
}

func (t *tap) Read(p []byte) (n int, err error) {
	if n, err = t.read(p); !t.isClient {
		t.hello.Add(p[:n])
	}
	return n, err
}

func (t *tap) read(p []byte) (int, error) {
	if t.left == 0 {
		return t.readHeader(p)
	}
	if err := t.input.Fill(t.Conn, 1); err != nil {
		return 0, err
	}
	body := t.input.Take(min(len(p), t.left, len(t.input.Bytes())))
	t.left -= len(body)
	if t.typ == typeHandshake {
		t.peerHello = appendHello(t.peerHello, body)
	}
	return copy(p, body), nil
}

func (t *tap) readHeader(p []byte) (int, error) {
	if len(p) < headerSize {
		return 0, io.ErrShortBuffer
	}
	if err := t.input.Fill(t.Conn, headerSize); err != nil {
		return 0, err
	}
	header := t.input.Take(headerSize)
	t.typ, t.left = recordType(header[0]), recordSize(header)-headerSize
	if t.receivedSinceChange++; t.typ == typeChangeCipherSpec {
		t.receivedSinceChange = 0
	}
	return copy(p, header), nil
}

func (t *tap) Write(p []byte) (int, error) {
	t.sent = append(t.sent, p...)
	return t.Conn.Write(p)
}

// randoms returns the randoms of a TLS 1.2 handshake that has succeeded.
func (t *tap) randoms() (client, server []byte) {
	var ownHello []byte
	for record := range records(t.sent) {
		ownHello = appendHello(ownHello, record[headerSize:])
	}
	if t.isClient {
		return ownHello[randomOffset:], t.peerHello[randomOffset:]
	}
	return t.peerHello[randomOffset:], ownHello[randomOffset:]
}

// appendHello collects the start of a hello, which may span records.
func appendHello(start, fragment []byte) []byte {
	return append(start, fragment[:min(len(fragment), randomEnd-len(start))]...)
}

// records yields the whole records in a stream.
func records(stream []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(stream) >= headerSize && len(stream) >= recordSize(stream) {
			size := recordSize(stream)
			if !yield(stream[:size]) {
				return
			}
			stream = stream[size:]
		}
	}
}
