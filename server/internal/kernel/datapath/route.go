package datapath

import (
	"encoding/binary"
	"net/netip"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A route is one word, laid out as route_t in bpf/common.h.
const (
	kindShift    = 61
	epochShift   = 32
	ceded        = 5       // the kind of a Forward route that is Ceded
	sealed       = 6       // that of a Local route with a SealedUntil
	nobody       = 1       // the peer of a quiet route that has none
	quietHandoff = 1 << 16 // beside the slot
)

func packRoute(r steering.Route) uint64 {
	word := uint64(r.Kind)<<kindShift | uint64(r.Epoch&steering.MaxEpoch)<<epochShift
	switch r.Kind {
	case steering.Local:
		if r.SealedUntil != 0 {
			return sealed<<kindShift | uint64(r.SealedUntil)
		}
		if r.Quiet {
			word |= uint64(max(packAddr(r.Peer), nobody))
		}
	case steering.Forward:
		if word |= uint64(packAddr(r.Peer)); r.Ceded {
			word += uint64(ceded-steering.Forward) << kindShift
		}
	case steering.InHandoff:
		if word |= uint64(r.Slot); r.Quiet {
			word |= quietHandoff
		}
	}
	return word
}

func unpackRoute(word uint64) steering.Route {
	r := steering.Route{
		Kind:  steering.RouteKind(word >> kindShift),
		Epoch: steering.Epoch(word>>epochShift) & steering.MaxEpoch,
	}
	switch r.Kind {
	case steering.Local:
		if r.Quiet = uint32(word) != 0; uint32(word) > nobody {
			r.Peer = unpackAddr(uint32(word))
		}
	case sealed:
		r.Kind, r.SealedUntil = steering.Local, steering.SealTime(word)
	case steering.Forward, ceded:
		r.Kind, r.Ceded, r.Peer = steering.Forward, r.Kind == ceded, unpackAddr(uint32(word))
	case steering.InHandoff:
		r.Slot, r.Quiet = steering.Slot(word), word&quietHandoff != 0
	}
	return r
}

// packAddr returns an IPv4 address as a number, and anything else as zero.
func packAddr(a netip.Addr) uint32 {
	if a = a.Unmap(); !a.Is4() {
		return 0
	}
	b := a.As4()
	return binary.BigEndian.Uint32(b[:])
}

func unpackAddr(n uint32) netip.Addr {
	if n == 0 {
		return netip.Addr{}
	}
	var b [4]byte
	binary.BigEndian.PutUint32(b[:], n)
	return netip.AddrFrom4(b)
}
