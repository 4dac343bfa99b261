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
	s := n.keys.slots
	return steering.Keys{Send: s.Keys[s.Sending&1], Other: s.Keys[^s.Sending&1]}
}

// SetKeys has the kernel sign by keys. No signal is ever signed with half of one.
func (n *node) SetKeys(keys steering.Keys) error {
	k := &n.keys
	k.mu.Lock()
	defer k.mu.Unlock()
	for {
		next, idle := k.slots, ^k.slots.Sending&1
		switch {
		case next.Keys[1-idle] == keys.Send && next.Keys[idle] == keys.Other:
			return nil
		case next.Keys[1-idle] == keys.Send:
			next.Keys[idle] = keys.Other
		case next.Keys[idle] == keys.Send:
			next.Sending = idle
		default:
			next.Keys[idle] = keys.Send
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
