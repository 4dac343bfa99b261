package steering

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"net/netip"
	"slices"
)

// A leg is a connection to a backend. Its Flow has the backend as Client, and an egress address as Service.
//
// It must fall in its client's bucket. So some bits of its address and port, as many as a bucket's number has, are
// its column, and the others its row. The column is left out of the SipHash and mixed in afterwards, in a way
// that can be undone. Each row then has one tuple in each bucket. See docs/design/egress.md.

const (
	// Legs have these ports. A socket that is bound to an ephemeral one takes it from the host's own connections, at every address.
	firstLegPort, endOfLegPorts = 1 << 10, 1 << 15

	// maxRows is eight times what a bucket should hold. It bounds the search for a dead gateway's legs.
	maxRows = 256
	// ampleRows is about as many as a bucket should have connections.
	ampleRows = 30

	// spread is odd, so it has an inverse. It carries the column into the hash's high bits, which the gate uses too.
	spread, unspread = 0x9e3779b97f4a7c15, 0xf1de83e19937733d
)

// A Column says how many of the lowest bits of a leg's address, and then of its port, make up its column.
type Column struct{ AddrBits, PortBits int }

// Column returns that of the legs which leave from prefix.
func (l Layout) Column(prefix netip.Prefix) Column {
	all := bits.TrailingZeros32(l.Buckets)
	inAddr := min(all, hostBits(prefix))
	return Column{inAddr, all - inAddr}
}

// hostBits counts only those in use. Even the most buckets and rows need no more.
func hostBits(prefix netip.Prefix) int { return min(prefix.Addr().BitLen()-prefix.Bits(), 24) }

func (c Column) of(k *FlowKey) uint64 {
	addr, port := uint64(binary.BigEndian.Uint32(k[28:])), uint64(binary.BigEndian.Uint16(k[34:]))
	return addr&(1<<c.AddrBits-1) | port&(1<<c.PortBits-1)<<c.AddrBits
}

// flip puts a column into a key that has none, or takes it out again.
func (c Column) flip(k *FlowKey, column uint64) {
	k.flipService(uint32(column&(1<<c.AddrBits-1)), uint16(column>>c.AddrBits))
}

func (k *FlowKey) flipService(addr uint32, port uint16) {
	binary.BigEndian.PutUint32(k[28:], binary.BigEndian.Uint32(k[28:])^addr)
	binary.BigEndian.PutUint16(k[34:], binary.BigEndian.Uint16(k[34:])^port)
}

// portBlocks returns the values that the rest of a port may have.
func (c Column) portBlocks() (first, count int) {
	first = max(1, firstLegPort>>c.PortBits)
	return first, max(0, endOfLegPorts>>c.PortBits-first)
}

// EgressFor returns the prefix of addr's family, or else the zero one, which contains nothing.
func (l Layout) EgressFor(addr netip.Addr) netip.Prefix {
	for _, prefix := range l.Egress {
		if prefix.Addr().Is4() == addr.Is4() {
			return prefix
		}
	}
	return netip.Prefix{}
}

func (l Layout) isEgress(addr netip.Addr) bool { return l.EgressFor(addr).Contains(addr) }

// IsLeg reports whether f leaves from an egress address.
func (l Layout) IsLeg(f Flow) bool { return l.isEgress(f.Service.Addr()) }

// Rows is how many legs one bucket can have to one port of backend.
func (l Layout) Rows(backend netip.Addr) int { return l.rowsIn(l.EgressFor(backend)) }

func (l Layout) rowsIn(prefix netip.Prefix) int {
	if !prefix.IsValid() {
		return 0
	}
	c := l.Column(prefix)
	_, blocks := c.portBlocks()
	return min(blocks<<(hostBits(prefix)-c.AddrBits), maxRows)
}

// Leg returns the one flow to backend that is in both the bucket and the row, which must be below [Layout.Rows].
func (l Layout) Leg(b Bucket, backend netip.AddrPort, row int) Flow {
	prefix := l.EgressFor(backend.Addr())
	c := l.Column(prefix)
	first, blocks := c.portBlocks()
	key := Flow{Client: backend, Service: netip.AddrPortFrom(prefix.Addr(), 0)}.Key()
	key.flipService(uint32(row/blocks)<<c.AddrBits, uint16(first+row%blocks)<<c.PortBits)
	c.flip(&key, (l.sipHash(&key)^uint64(b))*unspread&uint64(l.Buckets-1))
	return key.Flow()
}

// takeColumn clears the column in the key of f, and returns it. A client's flow has none.
func (l Layout) takeColumn(f Flow, key *FlowKey) (column uint64) {
	if prefix := l.EgressFor(f.Service.Addr()); prefix.Contains(f.Service.Addr()) {
		c := l.Column(prefix)
		column = c.of(key)
		c.flip(key, column)
	}
	return column
}

// Prefixes returns all the addresses that the fronts steer.
func (l Layout) Prefixes() (all []netip.Prefix) {
	for _, vip := range l.VIPs {
		all = append(all, netip.PrefixFrom(vip, vip.BitLen()))
	}
	return append(all, l.Egress...)
}

// Singles returns those of them that are single addresses, VIPs first. A subnet finds these by ARP, and a prefix only by a route.
func (l Layout) Singles() (all []netip.Addr) {
	for _, prefix := range l.Prefixes() {
		if prefix.IsSingleIP() {
			all = append(all, prefix.Addr())
		}
	}
	return all
}

// FittingBuckets returns the most buckets, up to its own, that the egress addresses can fill with pairs.
func (l Layout) FittingBuckets() uint32 {
	for slices.ContainsFunc(l.Egress, func(p netip.Prefix) bool { return l.rowsIn(p) < ampleRows }) {
		l.Buckets /= 2
	}
	return l.Buckets
}

// AmpleBits returns the length of the smallest prefix, in addr's family, that can fill the buckets with pairs.
func (l Layout) AmpleBits(addr netip.Addr) int {
	length := addr.BitLen()
	for l.rowsIn(netip.PrefixFrom(addr, length)) < ampleRows {
		length--
	}
	return length
}

// CheckEgress says what is wrong with the egress addresses of a fleet that has these hosts.
func (l Layout) CheckEgress(hosts []netip.Addr) error {
	taken := slices.Concat(l.VIPs, hosts)
	for _, p := range l.Egress {
		switch inside := slices.IndexFunc(taken, p.Contains); {
		case !p.Addr().IsGlobalUnicast() || p.Addr().Is4In6():
			return fmt.Errorf("backends could not send to the egress addresses %v", p)
		case p != p.Masked():
			return fmt.Errorf("%v is neither an address nor a prefix: give %v alone, or all of %v", p, p.Addr(), p.Masked())
		case p != l.EgressFor(p.Addr()):
			return fmt.Errorf("a fleet has one egress prefix in each family, so not both %v and %v", l.EgressFor(p.Addr()), p)
		case inside >= 0:
			return fmt.Errorf("egress addresses must be spare, but the fleet uses %v, which is in %v", taken[inside], p)
		case l.rowsIn(p) == 0:
			return fmt.Errorf("%v is too few egress addresses for %d buckets: give a /%d", p, l.Buckets, l.AmpleBits(p.Addr()))
		}
	}
	return nil
}

// Pairs estimates how many legs the fleet can have to one port of backend, before one dial in 10,000 finds its bucket full.
func (l Layout) Pairs(backend netip.Addr) int {
	rows := l.Rows(backend)
	low, high := 0.0, float64(rows)
	for range 40 {
		load, refused := (low+high)/2, 1.0
		for n := range rows { // Erlang's B formula
			refused = load * refused / (float64(n+1) + load*refused)
		}
		if refused > 1e-4 {
			high = load
		} else {
			low = load
		}
	}
	return int(low * float64(l.Buckets))
}

// JoinEgress adds the prefixes of families that egress lacks, and reports whether there were any.
func JoinEgress(egress []netip.Prefix, more ...netip.Prefix) (all []netip.Prefix, grew bool) {
	l := Layout{Egress: slices.Clip(egress)}
	for _, prefix := range more {
		if !l.EgressFor(prefix.Addr()).IsValid() {
			l.Egress = append(l.Egress, prefix)
		}
	}
	return l.Egress, len(l.Egress) > len(egress)
}

// ParsePrefix reads a prefix, or one address.
func ParsePrefix(text string) (netip.Prefix, error) {
	if addr, err := netip.ParseAddr(text); err == nil {
		return addr.Unmap().Prefix(addr.Unmap().BitLen())
	} else if prefix, err := netip.ParsePrefix(text); err == nil {
		return prefix, nil
	}
	return netip.Prefix{}, fmt.Errorf("%q is neither an address nor a prefix", text)
}
