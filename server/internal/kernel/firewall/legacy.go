package firewall

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's older firewall, that of iptables-legacy, is no part of nftables' ruleset. So a copy
// of the rules in its raw table outlives both "flush ruleset" and the agent, and is in no saved ruleset.

// errRawInUse leaves that table to a firewall that has rules there, since it can only be replaced whole.
var errRawInUse = errors.New("it has somebody else's rules")

// untrackInLegacy installs the rules unless they are there, and reports whether it had to.
func untrackInLegacy(vips []netip.Addr) (changed bool, _ error) {
	for _, f := range []family{ipv4, ipv6} {
		own := slices.DeleteFunc(slices.Clone(vips), func(vip netip.Addr) bool { return vip.BitLen() != 8*f.addrSize })
		if len(own) == 0 {
			continue
		}
		did, err := f.untrack(own)
		if changed = changed || did; err != nil {
			return changed, fmt.Errorf("the legacy raw table (it needs the module %s): %w", f.module, err)
		}
	}
	return changed, nil
}

func (f family) untrack(vips []netip.Addr) (changed bool, _ error) {
	var in, out [][]byte
	for _, vip := range vips {
		in = append(in, f.notrack(destination, vip))
		out = append(out, f.notrack(source, vip), f.notrack(destination, vip))
	}
	fd, err := unix.Socket(f.domain, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	found, err := f.read(fd)
	if err != nil {
		return false, err
	}
	lacks := func(e []byte) bool {
		return !slices.ContainsFunc(found, func(o []byte) bool { return bytes.Equal(e, o) })
	}
	if !slices.ContainsFunc(slices.Concat(in, out), lacks) {
		return false, nil
	}
	others := slices.DeleteFunc(slices.Clone(found), f.isOurs)
	if !slices.EqualFunc(others, [][]byte{f.accept(), f.accept(), f.end()}, bytes.Equal) {
		return false, errRawInUse
	}
	err = f.replace(fd, len(found), in, out)
	return err == nil, err
}

// The socket options of linux/netfilter_ipv4/ip_tables.h, which IPv6 shares.
const getInfo, getEntries, setReplace = 64, 65, 64

var rawName = [32]byte{'r', 'a', 'w'}

// read returns the table's entries, without what the kernel notes in them.
func (f family) read(fd int) (entries [][]byte, _ error) {
	const infoSize, entriesAt = 84, 40
	info := append(rawName[:], make([]byte, infoSize-len(rawName))...)
	if err := f.get(fd, getInfo, info); err != nil {
		return nil, err
	}
	size := info[infoSize-4:]
	table := slices.Concat(rawName[:], size, make([]byte, 4+binary.NativeEndian.Uint32(size)))
	if err := f.get(fd, getEntries, table); err != nil {
		return nil, err
	}
	for table = table[entriesAt:]; len(table) > 0; {
		next := binary.NativeEndian.Uint16(table[f.offsetsAt+2:])
		clear(table[f.offsetsAt+4 : f.entrySize])
		entries, table = append(entries, table[:next]), table[next:]
	}
	return entries, nil
}

func (f family) get(fd, option int, value []byte) error {
	size := uint32(len(value))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), uintptr(f.level), uintptr(option), uintptr(unsafe.Pointer(&value[0])), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// replace swaps the whole table at once. It fails if that no longer has as many entries as it had.
func (f family) replace(fd, had int, in, out [][]byte) error {
	const prerouting, output = unix.NF_INET_PRE_ROUTING, unix.NF_INET_LOCAL_OUT
	header := struct { // struct ipt_replace
		Name                 [32]byte
		Hooks, Entries, Size uint32
		First, Policy        [5]uint32
		OldEntries           uint32
		OldCounters          uint64
	}{Name: rawName, Hooks: 1<<prerouting | 1<<output, Entries: uint32(len(in) + len(out) + 3), OldEntries: uint32(had)}
	var table []byte
	chain := func(hook int, rules [][]byte) {
		header.First[hook] = uint32(len(table))
		table = append(table, slices.Concat(rules...)...)
		header.Policy[hook] = uint32(len(table))
		table = append(table, f.accept()...)
	}
	chain(prerouting, in)
	chain(output, out)
	table = append(table, f.end()...)

	counters := make([]uint64, 2*had) // the kernel insists on writing them somewhere
	var pinner runtime.Pinner
	pinner.Pin(&counters[0])
	defer pinner.Unpin()
	header.Size, header.OldCounters = uint32(len(table)), uint64(uintptr(unsafe.Pointer(&counters[0])))
	request, _ := binary.Append(nil, binary.NativeEndian, header) // its size is fixed
	return unix.SetsockoptString(fd, f.level, setReplace, string(append(request, table...)))
}
