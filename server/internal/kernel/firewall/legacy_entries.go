package firewall

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// A family describes struct ipt_entry or struct ip6t_entry. Each begins with two addresses and their masks.
type family struct {
	module        string
	domain, level int
	addrSize      int
	offsetsAt     int // of its target, and of the next entry
	entrySize     int
}

var (
	ipv4 = family{"ip_tables", unix.AF_INET, unix.SOL_IP, 4, 88, 112}
	ipv6 = family{"ip6_tables", unix.AF_INET6, unix.SOL_IPV6, 16, 140, 168}
)

// signature marks a rule as Relay's, for Relay and for whoever lists it.
var signature = extension("comment", []byte("relay"), 256)

// isOurs takes the target CT too, which is what iptables restores a saved NOTRACK as.
func (f family) isOurs(entry []byte) bool {
	target, signed := bytes.CutPrefix(entry[f.entrySize:], signature)
	return signed && (bytes.HasPrefix(target[2:], []byte("NOTRACK\x00")) || bytes.HasPrefix(target[2:], []byte("CT\x00")))
}

func (f family) notrack(which int, vip netip.Addr) []byte {
	e := f.entry(signature, extension("NOTRACK", nil, 0))
	copy(e[which*f.addrSize:], vip.AsSlice())
	copy(e[(2+which)*f.addrSize:], bytes.Repeat([]byte{0xff}, f.addrSize))
	return e
}

// accept is the policy that ends a chain.
func (f family) accept() []byte {
	const verdict = 1<<32 - 2 // -NF_ACCEPT - 1
	return f.entry(nil, extension("", binary.NativeEndian.AppendUint32(nil, verdict), 8))
}

// end is the last entry of every table.
func (f family) end() []byte { return f.entry(nil, extension("ERROR", []byte("ERROR"), 32)) }

func (f family) entry(match, target []byte) []byte {
	e := slices.Concat(make([]byte, f.entrySize), match, target)
	binary.NativeEndian.PutUint16(e[f.offsetsAt:], uint16(f.entrySize+len(match)))
	binary.NativeEndian.PutUint16(e[f.offsetsAt+2:], uint16(len(e)))
	return e
}

// extension returns a match or a target, with size bytes for its data.
func extension(name string, data []byte, size int) []byte {
	const header = 32
	b := make([]byte, header+size)
	binary.NativeEndian.PutUint16(b, uint16(len(b)))
	copy(b[2:], name)
	copy(b[header:], data)
	return b
}
