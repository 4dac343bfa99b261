package agent

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/server/internal/control/wire"
)

// maxTicket leaves the rest of a message to the cargo.
const maxTicket = 2 << 20

// A ticketKey seals the tickets that workers keep, because the agent acts on a
// ticket's snapshot with its own privileges. It is a secret of the fleet,
// which outlives an agent and which no worker knows.
type ticketKey struct{ macs *sync.Pool }

func newTicketKey(key [16]byte) ticketKey {
	return ticketKey{&sync.Pool{New: func() any { return hmac.New(sha256.New, key[:]) }}}
}

// issue returns a ticket for one socket. snapshot is empty unless it is dormant.
func (k ticketKey) issue(cookie uint64, snapshot []byte) []byte {
	const framing = 8
	body := make([]byte, 0, framing+len(snapshot)+sha256.Size)
	body, _ = proto.MarshalOptions{}.MarshalAppend(body, &wire.Ticket{Adopted: true, Socket: snapshot}) // it has no field that can fail
	return append(body, k.seal(cookie, body)...)
}

// open reads a ticket. A socket that was yielded has an empty one.
func (k ticketKey) open(cookie uint64, sealed []byte) (*wire.Ticket, error) {
	ticket := &wire.Ticket{}
	if len(sealed) == 0 {
		return ticket, nil
	}
	body := sealed[:max(len(sealed)-sha256.Size, 0)]
	if !hmac.Equal(sealed[len(body):], k.seal(cookie, body)) {
		return nil, errors.New("the ticket was not issued for this socket")
	}
	return ticket, proto.Unmarshal(body, ticket)
}

func (k ticketKey) seal(cookie uint64, body []byte) []byte {
	mac := k.macs.Get().(hash.Hash)
	defer k.macs.Put(mac)
	mac.Reset()
	mac.Write(binary.BigEndian.AppendUint64([]byte("relay ticket"), cookie))
	mac.Write(body)
	return mac.Sum(nil)
}
