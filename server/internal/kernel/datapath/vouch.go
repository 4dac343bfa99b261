package datapath

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// Refuse stops the front from vouching for p, so that it keeps no lease of p's alive.
// A zero incarnation stands for whichever is at that address.
func (f *Front) Refuse(p steering.Peer) error {
	if was, refused := f.Refused(p.Addr); refused && was == p {
		return nil // replacing an entry could hide it from a packet that is looking for it
	}
	if err := f.objects.Refused.Put(p.Addr.As4(), p.Incarnation); err != nil {
		return fmt.Errorf("stop vouching for %v: %w", p.Addr, err)
	}
	return nil
}

// Refused returns who was last refused at addr, unless VouchAgain has been called since.
func (f *Front) Refused(addr netip.Addr) (p steering.Peer, refused bool) {
	p.Addr = addr
	err := f.objects.Refused.Lookup(addr.As4(), &p.Incarnation)
	return p, !errors.Is(err, ebpf.ErrKeyNotExist)
}

// VouchAgain is for an address that has a new incarnation.
func (f *Front) VouchAgain(addr netip.Addr) error {
	return deleteIfPresent(f.objects.Refused, addr.As4())
}

// PruneRefusals forgets the refusals at all other addresses, once they have taken half of the room.
func (f *Front) PruneRefusals(keep []netip.Addr) error {
	refused := map[[4]byte]bool{}
	err := forEach(f.objects.Refused, func(addr [4]byte, _ uint64) { refused[addr] = true })
	if len(refused) < int(f.objects.Refused.MaxEntries()/2) {
		return err
	}
	for _, addr := range keep {
		delete(refused, addr.As4())
	}
	for addr := range refused {
		err = errors.Join(err, deleteIfPresent(f.objects.Refused, addr))
	}
	return err
}

// RefuseGone stops the front from echoing the stamps of these incarnations, whoever else has had their addresses.
// It keeps those of earlier calls until they have taken half of the room, and takes no more than would fill the rest.
func (f *Front) RefuseGone(gone []steering.Peer) error {
	half := int(f.objects.Gone.MaxEntries() / 2)
	others := map[uint64]bool{}
	err := forEach(f.objects.Gone, func(incarnation uint64, _ uint8) { others[incarnation] = true })
	added, had := map[uint64]bool{}, maps.Clone(others)
	for _, p := range gone[:min(len(gone), half)] {
		if !had[p.Incarnation] {
			added[p.Incarnation] = true
		}
		delete(others, p.Incarnation)
	}
	if len(others) >= half {
		for incarnation := range others {
			err = errors.Join(err, deleteIfPresent(f.objects.Gone, incarnation))
		}
	}
	for incarnation := range added {
		err = errors.Join(err, f.objects.Gone.Put(incarnation, uint8(1)))
	}
	return err
}

// Abstain says whether the front is to vouch for nobody at all.
func (f *Front) Abstain(abstain bool) error {
	var word uint32
	if abstain {
		word = 1
	}
	return f.objects.Abstaining.Put(uint32(0), word)
}

// Vouching returns a function that says whether the front's packets keep the lease at an address alive, as of now.
func (f *Front) Vouching() (func(netip.Addr) bool, error) {
	var abstaining uint32
	refused := map[netip.Addr]bool{}
	err := errors.Join(
		f.objects.Abstaining.Lookup(uint32(0), &abstaining),
		forEach(f.objects.Refused, func(addr [4]byte, _ uint64) { refused[netip.AddrFrom4(addr)] = true }),
	)
	return func(addr netip.Addr) bool { return err == nil && abstaining == 0 && !refused[addr] }, err
}

// Answers returns the gates that the front has heard from since the last call.
func (f *Front) Answers() (answers []Answer, err error) {
	type answer struct{ Incarnation, Stranger uint64 }
	err = inBatches(f.objects.Answers, (*ebpf.Map).BatchLookupAndDelete, func(addr [4]byte, a answer) {
		answers = append(answers, Answer{steering.Peer{Addr: netip.AddrFrom4(addr), Incarnation: a.Incarnation}, a.Stranger != 0})
	})
	return answers, err
}

// LastHeardAnother reports whether the last answer from p's address was another incarnation's.
func (f *Front) LastHeardAnother(p steering.Peer) bool {
	var last struct{ Incarnation, Time uint64 }
	return f.objects.LastHeard.Lookup(p.Addr.As4(), &last) == nil && last.Incarnation != p.Incarnation
}
