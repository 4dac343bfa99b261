package datapath

import (
	"cmp"
	"fmt"
	"net/netip"
	"sync"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// signing is struct signing in bpf/liveness/keys.h.
type signing struct {
	Keys    [2][16]byte
	Sending uint64
}

// A keySlot is one of its keys.
type keySlot struct {
	key   [16]byte
	seals bool
}

func sealsBit(slot uint64) uint64 { return 2 << (slot & 1) }

func (s *signing) slot(i uint64) keySlot { return keySlot{s.Keys[i&1], s.Sending&sealsBit(i) != 0} }

func (s *signing) put(i uint64, to keySlot) {
	s.Keys[i&1], s.Sending = to.key, s.Sending&^sealsBit(i)
	if to.seals {
		s.Sending |= sealsBit(i)
	}
}

// A keyring is a node's pinned keys, with a copy for its pingers.
type keyring struct {
	pinned *ebpf.Map

	mu    sync.Mutex
	slots signing
}

func (k *keyring) open(pinned *ebpf.Map) error {
	k.pinned = pinned
	return pinned.Lookup(uint32(0), &k.slots)
}

// Keys returns those that the kernel has, without their serial.
func (n *node) Keys() steering.Keys {
	n.keys.mu.Lock()
	defer n.keys.mu.Unlock()
	s := &n.keys.slots
	send, other := s.slot(s.Sending), s.slot(^s.Sending)
	return steering.Keys{Send: send.key, Other: other.key, SendSeals: send.seals, OtherSeals: other.seals}
}

// SetKeys has the kernel sign by keys. No signal is ever signed with half of one.
func (n *node) SetKeys(keys steering.Keys) error {
	k := &n.keys
	k.mu.Lock()
	defer k.mu.Unlock()
	send, other := keySlot{keys.Send, keys.SendSeals}, keySlot{keys.Other, keys.OtherSeals}
	for {
		next, idle := k.slots, ^k.slots.Sending&1
		switch {
		case next.slot(1-idle) == send && next.slot(idle) == other:
			return nil
		case next.slot(1-idle) == send:
			next.put(idle, other)
		case next.slot(idle) == send:
			next.Sending ^= 1
		default:
			next.put(idle, send)
		}
		if err := k.pinned.Put(uint32(0), next); err != nil {
			return fmt.Errorf("set the keys for signals: %w", err)
		}
		k.slots = next
	}
}

// UseKeys has p ask for the keys each time that it needs them. Without that it has only the hash key.
func (p *Pinger) UseKeys(keys func() steering.Keys) { p.keys = keys }

func (p *Pinger) key() [16]byte { return cmp.Or(p.keys().Send, p.hashKey) }

func (p *Pinger) isAuthentic(s signal, from netip.Addr) bool {
	return s == s.signed(p.key(), from) || s == s.signed(cmp.Or(p.keys().Other, p.hashKey), from)
}
