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

// signature marks a rule as Relay's, for Relay and for whoever lists it. No operator would choose it.
var signature = extension("comment", []byte("kept by relay-agent"), 256)

// isNotrack is true of a signed rule that untracks by addresses alone. iptables restores a saved NOTRACK as CT, with a flag.
func (f family) isNotrack(entry []byte) bool {
	target, signed := bytes.CutPrefix(entry[f.entrySize:], signature)
	if !signed || slices.Max(entry[4*f.addrSize:f.offsetsAt-4]) != 0 {
		return false
	}
	return bytes.HasPrefix(target[2:], []byte("NOTRACK\x00")) ||
		bytes.HasPrefix(target[2:], []byte("CT\x00")) && binary.NativeEndian.Uint16(target[extensionHeader:])&1 != 0
}

func (f family) notrack(which int, prefix netip.Prefix) []byte {
	e := f.entry(signature, extension("NOTRACK", nil, 0))
	copy(e[which*f.addrSize:], prefix.Addr().AsSlice())
	copy(e[(2+which)*f.addrSize:], maskOf(prefix))
	return e
}

// jump returns the part of an entry that holds the offset of another, or nil. A rule with no target jumps to the next.
func (f family) jump(entry []byte) []byte {
	target := entry[binary.NativeEndian.Uint16(entry[f.offsetsAt:]):]
	if isStandard := target[2] == 0; !isStandard || int32(binary.NativeEndian.Uint32(target[extensionHeader:])) < 0 {
		return nil
	}
	return target[extensionHeader:]
}

func (f family) entry(match, target []byte) []byte {
	e := slices.Concat(make([]byte, f.entrySize), match, target)
	binary.NativeEndian.PutUint16(e[f.offsetsAt:], uint16(f.entrySize+len(match)))
	binary.NativeEndian.PutUint16(e[f.offsetsAt+2:], uint16(len(e)))
	return e
}

const extensionHeader = 32

// extension returns a match or a target, with size bytes for its data.
func extension(name string, data []byte, size int) []byte {
	b := make([]byte, extensionHeader+size)
	binary.NativeEndian.PutUint16(b, uint16(len(b)))
	copy(b[2:], name)
	copy(b[extensionHeader:], data)
	return b
}
