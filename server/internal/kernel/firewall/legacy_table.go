package firewall

import (
	"encoding/binary"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The socket options of linux/netfilter_ipv4/ip_tables.h, which IPv6 shares.
const getInfo, getEntries, setReplace, setAddCounters = 64, 65, 64, 65

const prerouting, output, hooks = unix.NF_INET_PRE_ROUTING, unix.NF_INET_LOCAL_OUT, unix.NF_INET_NUMHOOKS

var (
	rawName  = [32]byte{'r', 'a', 'w'}
	rawHooks = []int{prerouting, output}
)

// A legacyTable can only be read and replaced whole.
type legacyTable struct {
	first, policy [hooks]uint32 // the offsets at which each hook's chain begins and ends
	entries       [][]byte
}

type counter struct{ Packets, Bytes uint64 }

// read leaves out what the kernel notes in the entries.
func (f family) read(fd int) (t legacyTable, _ error) {
	info := struct { // struct ipt_getinfo
		name          [32]byte
		_             uint32
		first, policy [hooks]uint32
		_, size       uint32
	}{name: rawName}
	if err := f.get(fd, getInfo, unsafe.Pointer(&info), uint32(unsafe.Sizeof(info))); err != nil {
		return t, err
	}
	const entriesAt = 40
	all := slices.Concat(binary.NativeEndian.AppendUint32(rawName[:], info.size), make([]byte, 4+info.size))
	if err := f.get(fd, getEntries, unsafe.Pointer(&all[0]), uint32(len(all))); err != nil {
		return t, err
	}
	t.first, t.policy = info.first, info.policy
	for all = all[entriesAt:]; len(all) > 0; {
		next := binary.NativeEndian.Uint16(all[f.offsetsAt+2:])
		clear(all[f.offsetsAt+4 : f.entrySize])
		t.entries, all = append(t.entries, all[:next]), all[next:]
	}
	return t, nil
}

func (f family) get(fd, option int, value unsafe.Pointer, size uint32) error {
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), uintptr(f.level), uintptr(option), uintptr(value), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// replace swaps the whole table at once, and returns the old one's counters. It fails if that no longer has as many entries as it had.
func (f family) replace(fd, had int, t legacyTable) ([]counter, error) {
	counters, entries := make([]counter, had), slices.Concat(t.entries...)
	var pinner runtime.Pinner
	pinner.Pin(&counters[0])
	defer pinner.Unpin()
	header := struct { // struct ipt_replace
		Name                 [32]byte
		Hooks, Entries, Size uint32
		First, Policy        [hooks]uint32
		OldEntries           uint32
		OldCounters          uint64
	}{
		rawName, 1<<prerouting | 1<<output, uint32(len(t.entries)), uint32(len(entries)),
		t.first, t.policy, uint32(had), uint64(uintptr(unsafe.Pointer(&counters[0]))),
	}
	request, _ := binary.Append(nil, binary.NativeEndian, header) // its size is fixed
	return counters, unix.SetsockoptString(fd, f.level, setReplace, string(append(request, entries...)))
}

func (f family) addCounters(fd int, counters []counter) error {
	header := struct { // struct xt_counters_info
		Name     [32]byte
		Count, _ uint32
	}{Name: rawName, Count: uint32(len(counters))}
	request, _ := binary.Append(nil, binary.NativeEndian, header) // their sizes are fixed
	request, _ = binary.Append(request, binary.NativeEndian, counters)
	return unix.SetsockoptString(fd, f.level, setAddCounters, string(request))
}
