package fleet

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Front is a node that steers packets.
//
// One that is Drained has withdrawn its route, and carries nothing. It announces
// again only once its table has all that the store had when it was undrained.
type Front struct {
	Name string
	Addr netip.Addr
	Mode Mode
	Zone string `json:",omitempty"` // as a [Gateway]'s
	// ClaimKey signs the claims that other fronts send its kernel while it has no daemon.
	ClaimKey [16]byte `json:",omitzero"`
	// KeySerial is higher for a later key, so that a stale memory cannot keep an earlier one in the store.
	KeySerial int64 `json:",omitzero"`
	// WasDrained says that it is Draining only because the store has lost its record, and waits for its own word.
	WasDrained bool `json:",omitempty"`
}

// LastRemovedAt returns the highest KeySerial of the fronts that were removed from an address, or zero.
func (m Members) LastRemovedAt(addr netip.Addr) (serial int64) {
	for _, f := range m.FormerFronts {
		if f.Addr == addr {
			serial = max(serial, f.KeySerial)
		}
	}
	return serial
}

// IsFormer reports whether f is a memory of a front from before its removal.
func (m Members) IsFormer(f Front) bool {
	return f.KeySerial > 0 && f.KeySerial <= m.LastRemovedAt(f.Addr)
}

func sameHost(a, b Front) bool { return a.Name == b.Name && a.Addr == b.Addr }

// FrontNamed finds a front by name.
func (m Members) FrontNamed(name string) (Front, bool) {
	if i := slices.IndexFunc(m.Fronts, func(f Front) bool { return f.Name == name }); i >= 0 {
		return m.Fronts[i], true
	}
	return Front{}, false
}

// HasStrayFront reports whether a front was removed without a drain, and none has come in its place.
// Nobody can tell a host that is off from one that is cut off, so it may still be claiming the VIPs.
func (m Members) HasStrayFront() bool {
	return slices.ContainsFunc(m.FormerFronts, func(former Front) bool {
		return former.Mode != Drained && m.HasRemovedFront(former.Addr) && former.KeySerial == m.LastRemovedAt(former.Addr)
	})
}

// FrontAt returns the front with that address.
func (m Members) FrontAt(addr netip.Addr) (Front, bool) {
	if i := slices.IndexFunc(m.Fronts, func(f Front) bool { return f.Addr == addr }); i >= 0 {
		return m.Fronts[i], true
	}
	return Front{}, false
}

// HasRemovedFront reports whether a front was removed from addr, and none has come in its place.
func (m Members) HasRemovedFront(addr netip.Addr) bool {
	_, replaced := m.FrontAt(addr)
	return !replaced && m.LastRemovedAt(addr) > 0
}

// HasRemovedGateway is the same for a gateway.
func (m Members) HasRemovedGateway(addr netip.Addr) bool {
	_, replaced := m.At(addr)
	return !replaced && (m.WasRemoved(addr) || slices.ContainsFunc(m.Gone, func(p steering.Peer) bool { return p.Addr == addr }))
}
