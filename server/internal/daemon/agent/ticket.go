package agent

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"sync"

	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// maxTicket leaves the rest of a message to the cargo.
const maxTicket = 2 << 20

// A ticket is what a worker keeps for the agent while it has a socket suspended. That of a socket which
// it has yielded is empty. Any other is a flatMark, the snapshot if the socket is dormant, and a seal.
type ticket struct {
	adopted bool
	dormant *repair.Snapshot
}

// A ticketKey seals tickets, because the agent acts on a
// ticket's snapshot with its own privileges. It is a secret of the fleet,
// which outlives an agent and which no worker knows.
type ticketKey struct {
	sealers *sync.Pool
}

type sealer struct {
	mac    hash.Hash
	prefix []byte
}

func newTicketKey(key [16]byte) ticketKey {
	return ticketKey{&sync.Pool{New: func() any { return &sealer{mac: hmac.New(sha256.New, key[:])} }}}
}

// issue returns the ticket for a socket that is to be adopted. dormant is nil unless it is so.
func (k ticketKey) issue(cookie uint64, dormant *repair.Snapshot) (body []byte) {
	if dormant != nil && dormant.Queued() > maxTicket/2 {
		dormant = dormant.Brief()
	}
	if dormant == nil {
		body = []byte{flatMark}
	} else {
		body = dormant.Append(append(make([]byte, 0, usualSnapshot+dormant.Queued()+sha256.Size), flatMark))
	}
	return k.appendSeal(body, cookie, body)
}

func (k ticketKey) open(cookie uint64, sealed []byte) (ticket, error) {
	if len(sealed) == 0 {
		return ticket{}, nil
	}
	body := sealed[:max(len(sealed)-sha256.Size, 0)]
	switch {
	case len(body) == 0 || !hmac.Equal(sealed[len(body):], k.appendSeal(nil, cookie, body)):
		return ticket{}, errors.New("the ticket was not issued for this socket")
	case body[0] != flatMark:
		return ticket{}, errors.New("the ticket is of a release that this one cannot follow")
	case len(body) == 1:
		return ticket{adopted: true}, nil
	}
	dormant := &repair.Snapshot{}
	return ticket{true, dormant}, dormant.Decode(body[1:])
}

func (k ticketKey) appendSeal(buf []byte, cookie uint64, body []byte) []byte {
	s := k.sealers.Get().(*sealer)
	defer k.sealers.Put(s)
	s.prefix = binary.BigEndian.AppendUint64(append(s.prefix[:0], "relay ticket"...), cookie)
	s.mac.Reset()
	s.mac.Write(s.prefix)
	s.mac.Write(body)
	return s.mac.Sum(buf)
}
