package datapath

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// Bucket returns the route of b.
func (g *Gate) Bucket(b steering.Bucket) steering.Route { return unpackRoute(g.buckets[b].Load()) }

// SetBucket changes the route of b, atomically.
func (g *Gate) SetBucket(b steering.Bucket, r steering.Route) { g.buckets[b].Store(packRoute(r)) }

// SetFlow gives f a route of its own, which overrides its bucket's.
func (g *Gate) SetFlow(f steering.Flow, r steering.Route) error {
	word := packRoute(r)
	if err := putInTrie(g.objects.Flows, keyOf(f.Key()), &word); err != nil {
		return fmt.Errorf("route %v: %w", f, err)
	}
	if r.Kind == steering.Forward && g.Bucket(g.layout.Bucket(f)).Quiet {
		return deleteIfPresent(g.objects.WaitingFor, keyOf(f.Key())) // a holder has listed it
	}
	return nil
}

// DeleteFlow returns f to its bucket's route. It need not have one of its own.
func (g *Gate) DeleteFlow(f steering.Flow) error {
	return deleteIfPresent(g.objects.Flows, keyOf(f.Key()))
}

// Flows returns every flow that has a route of its own.
func (g *Gate) Flows() (map[steering.Flow]steering.Route, error) {
	routes := make(map[steering.Flow]steering.Route)
	err := forEachInTrie(g.objects.Flows, func(key steering.FlowKey, word uint64) {
		routes[key.Flow()] = unpackRoute(word)
	})
	return routes, err
}

// SetMember says whether the front or gate at addr may tunnel packets to this gate.
func (g *Gate) SetMember(addr netip.Addr, member bool) error {
	if addr = addr.Unmap(); !addr.Is4() {
		return fmt.Errorf("a member's address must be IPv4, not %v", addr)
	}
	if !member {
		g.removeFront(addr)
		return deleteIfPresent(g.objects.Members, addr.As4())
	}
	// Replacing an entry could hide it from a packet that is looking for it.
	err := g.objects.Members.Update(addr.As4(), uint32(0), ebpf.UpdateNoExist)
	if err != nil && !errors.Is(err, ebpf.ErrKeyExist) {
		return fmt.Errorf("add member %v: %w", addr, err)
	}
	return nil
}

// Members returns the addresses that may tunnel packets to this gate, in no order.
func (g *Gate) Members() ([]netip.Addr, error) {
	var members []netip.Addr
	err := forEach(g.objects.Members, func(addr [4]byte, _ uint32) {
		members = append(members, netip.AddrFrom4(addr))
	})
	return members, err
}

func deleteIfPresent(m *ebpf.Map, key any) error {
	if err := m.Delete(key); !errors.Is(err, ebpf.ErrKeyNotExist) {
		return err
	}
	return nil
}

// forEach reads in batches, which unlike an iterator do not start over when an entry is deleted.
func forEach[K, V any](m *ebpf.Map, visit func(K, V)) error {
	return inBatches(m, (*ebpf.Map).BatchLookup, visit)
}

type batchReader func(m *ebpf.Map, cursor *ebpf.MapBatchCursor, keys, values any, options *ebpf.BatchOptions) (int, error)

func inBatches[K, V any](m *ebpf.Map, read batchReader, visit func(K, V)) error {
	const batch = 1024
	keys, values := make([]K, batch), make([]V, batch)
	var cursor ebpf.MapBatchCursor
	for {
		n, err := read(m, &cursor, keys, values, nil)
		for i := range n {
			visit(keys[i], values[i])
		}
		if errors.Is(err, ebpf.ErrKeyNotExist) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read %v: %w", m, err)
		}
	}
}
