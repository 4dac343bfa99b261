package datapath

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	kindErrand = 0xa0 + iota
	kindErrandDone
	kindWhenSeen
	kindLastSeen
	kindResetOrphan
)

// enum errand in bpf/failover/ward.h.
const (
	errandTell = iota
	errandSendHeartbeat
	errandRefuse
)

func addrWord(addr netip.Addr) uint64 {
	if !addr.IsValid() {
		return 0
	}
	return uint64(binary.LittleEndian.Uint32(addr.AsSlice()))
}

func wordsAddr(word uint64) (addr netip.Addr) {
	if uint32(word) != 0 {
		addr, _ = netip.AddrFromSlice(binary.LittleEndian.AppendUint32(nil, uint32(word)))
	}
	return addr
}

// Send gives an errand to another front's kernel.
func (p *Pinger) Send(e failover.Errand) {
	send := func(what uint64) {
		s := signal{Kind: kindErrand, Incarnation: e.Gateway.Incarnation, Time: addrWord(e.Gateway.Addr) | what<<32}
		sendSignal(p.fd, s.signed(e.Front.ClaimKey, p.addr), e.Front.Addr, 0, 0) // with room for a clock
	}
	if e.Refuse {
		send(errandRefuse)
	} else {
		send(errandSendHeartbeat)
		send(errandTell)
	}
}

// Ask puts a question to a gate.
func (p *Pinger) Ask(q failover.Question) {
	key := p.key()
	swapped := [16]byte(slices.Concat(key[8:], key[:8])) // see asks_for_signs
	sendSignal(p.fd, signal{Kind: kindWhenSeen, Time: addrWord(q.About)}.signed(swapped, p.addr), q.Gate)
}

// Replies returns those to errands and questions that have come since the last call. It drops any other answer.
func (p *Pinger) Replies() (r failover.Replies) {
	p.receive(func(from netip.Addr, s signal) {
		about := wordsAddr(s.Time)
		switch s.Kind {
		case kindErrandDone:
			r.Wards = append(r.Wards, failover.WardsReply{
				Front: from, Gateway: steering.Peer{Addr: about, Incarnation: s.Incarnation},
				Refuses: uint16(s.Time>>32) == errandRefuse, Heard: age(s.Time >> 48),
			})
		case kindLastSeen:
			r.Gates = append(r.Gates, failover.GatesReply{
				Question: failover.Question{Gate: from, About: about}, Proof: age(s.Time >> 32), Hearsay: age(s.Time >> 48),
			})
		}
	})
	return r
}

// age reads what age_in_ticks has put at the low end of a word.
func age(word uint64) time.Duration {
	if uint16(word) == math.MaxUint16 {
		return failover.LongAgo
	}
	return time.Duration(uint16(word)) << tickBits
}
