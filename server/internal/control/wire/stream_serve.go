package wire

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

const (
	// answerDelay lets many messages share an answer. Nothing waits for one but the sender's memory.
	answerDelay = 25 * time.Millisecond
	// A sender has no more than so many messages under way, and well under so many bytes.
	maxPartial, maxPartialBytes = 4096, 2 * maxMessageSize
)

// An Inbox is the end of every stream that comes to an agent.
type Inbox struct {
	Buckets uint32
	// Receive is given each message that is well formed, and comes from whom it says. Its error goes to the sender.
	Receive func(handoff.Message) error
	// Refused hears of every other, of Receive's errors, and of streams that are refused.
	Refused func(handoff.ID, error)
}

// TakeStreams has the server pass gateways' streams to inbox until ctx ends. It comes before Serve.
func (s *Server) TakeStreams(ctx context.Context, inbox Inbox) {
	s.takeStream = func(conn net.Conn, hangUp func(), shown tls.ConnectionState) {
		defer hangUp()
		defer context.AfterFunc(ctx, hangUp)()
		r := &receiver{Inbox: inbox, conn: conn, cert: shown.PeerCertificates[0], agreed: streamVersion(shown), partial: map[uint32][]byte{}}
		err := s.id.Demand(r.cert, fleet.GatewayRole)
		if err == nil {
			err = r.run()
		}
		if err != nil {
			inbox.Refused(0, err)
			r.answer(err)
			// Closing with input unread would reset the connection, and the answer might be lost.
			defer time.AfterFunc(maxSilence, hangUp).Stop()
			_, _ = io.Copy(io.Discard, conn)
		}
	}
}

type receiver struct {
	Inbox
	conn   net.Conn
	cert   *x509.Certificate
	agreed uint32 // the version of its messages

	proven       netip.Addr // the last sender that the certificate was found to be for
	partial      map[uint32][]byte
	partialBytes int

	mu        sync.Mutex
	received  uint32
	answerDue bool
}

// run returns an error if it refuses the stream, and nil when that ends or breaks.
func (r *receiver) run() error {
	for header := make([]byte, frameHeader); r.read(header); {
		tag, size := binary.BigEndian.Uint32(header), int(binary.BigEndian.Uint32(header[4:]))
		message, err := r.resume(tag, size)
		if err != nil {
			return err
		}
		piece := message[len(message):min(len(message)+maxPiece, size)]
		if !r.read(piece) {
			break
		}
		if message = message[:len(message)+len(piece)]; len(message) < size {
			r.partial[tag], r.partialBytes = message, r.partialBytes+size
			r.note(0, nil)
		} else {
			r.note(1, r.deliver(message))
		}
	}
	return nil
}

func (r *receiver) read(all []byte) bool {
	_, err := io.ReadFull(r.conn, all)
	return err == nil
}

// resume returns what has come of a message so far, with room for the rest.
func (r *receiver) resume(tag uint32, size int) ([]byte, error) {
	message, begun := r.partial[tag]
	switch {
	case begun && size != cap(message):
		return nil, fmt.Errorf("malformed stream: a message of %d bytes has become one of %d", cap(message), size)
	case begun:
		delete(r.partial, tag)
		r.partialBytes -= size
		return message, nil
	case size > maxMessageSize:
		return nil, fmt.Errorf("a message of %d bytes is too large: the most is %d", size, maxMessageSize)
	case len(r.partial) >= maxPartial || r.partialBytes+size > maxPartialBytes:
		return nil, fmt.Errorf("%d messages of %d bytes are unfinished, and there is no room for another", len(r.partial), r.partialBytes)
	}
	return make([]byte, 0, size), nil
}

func (r *receiver) deliver(message []byte) error {
	m, err := parseMessage(message, r.Buckets, r.agreed)
	if err == nil && m.From.Addr != r.proven && r.cert.VerifyHostname(m.From.Addr.String()) != nil {
		err = fmt.Errorf("the caller's certificate is not for %v", m.From.Addr)
	}
	if err == nil {
		r.proven, err = m.From.Addr, r.Receive(m)
	}
	if err != nil {
		r.Refused(m.ID, err)
	}
	return err
}

// note follows every frame, so the sender hears that a long message is being read.
func (r *receiver) note(messages uint32, refusal error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.received += messages; refusal != nil {
		r.answerLocked(refusal)
	} else if !r.answerDue {
		r.answerDue = true
		time.AfterFunc(answerDelay, func() { r.answer(nil) })
	}
}

// answer first answers for every message, so that a refusal is taken for the stream's.
func (r *receiver) answer(refusal error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answerDue = false
	if r.answerLocked(nil); refusal != nil {
		r.answerLocked(refusal)
	}
}

func (r *receiver) answerLocked(refusal error) {
	var text string
	if refusal != nil {
		text = refusal.Error()
		text = text[:min(len(text), math.MaxUint16)]
	}
	header := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(nil, r.received), uint16(len(text)))
	_, _ = r.conn.Write(append(header, text...)) // run finds out that the stream has broken
}
