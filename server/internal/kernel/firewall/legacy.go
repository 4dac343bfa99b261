package firewall

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// The kernel's older firewall, that of iptables-legacy, is no part of nftables' ruleset. So a copy
// of the rules in its raw table outlives both "flush ruleset" and the agent, and is in no saved ruleset.

// chains has rules for each hook.
type chains [hooks][][]byte

// untrackInLegacy installs the rules unless they are there, and reports whether it had to.
func untrackInLegacy(steered []netip.Prefix) (changed bool, _ error) {
	for _, f := range []family{ipv4, ipv6} {
		var want chains
		for _, prefix := range steered {
			if prefix.Addr().BitLen() == 8*f.addrSize {
				want[prerouting] = append(want[prerouting], f.notrack(destination, prefix))
				want[output] = append(want[output], f.notrack(source, prefix), f.notrack(destination, prefix))
			}
		}
		if len(want[output]) == 0 {
			continue
		}
		did, err := f.keep(f.isNotrack, want)
		if changed = changed || did; err != nil {
			return changed, err
		}
	}
	return changed, nil
}

// keep puts want in place of the rules that are ours, unless they are the same. Everybody else's stay, with their counters.
func (f family) keep(ours func(entry []byte) bool, want chains) (changed bool, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("the legacy raw table (it needs the module %s): %w", f.module, err)
		}
	}()
	fd, err := unix.Socket(f.domain, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	old, err := f.read(fd)
	found := slices.DeleteFunc(old.entries, func(e []byte) bool { return !ours(e) })
	if err == nil && slices.EqualFunc(found, slices.Concat(want[:]...), bytes.Equal) {
		return false, nil
	} else if err != nil && !errors.Is(err, unix.EAGAIN) { // which means that somebody is writing
		return false, err
	}
	lock, err := lockTables()
	if err != nil {
		return false, err
	}
	defer lock.Close()
	if old, err = f.read(fd); err != nil {
		return false, err
	}
	fresh, origins := f.splice(old, ours, want)
	counters, err := f.replace(fd, len(old.entries), fresh)
	if err != nil {
		return false, err
	}
	kept := make([]counter, len(origins))
	for i, origin := range origins {
		if origin != added {
			kept[i] = counters[origin]
		}
	}
	_ = f.addCounters(fd, kept) // it fails only if the table has been replaced again
	return true, nil
}

// added is the origin of an entry that the old table did not have.
const added = -1

// splice returns old without the rules that are ours, and with want at the head of each chain. It
// also returns each entry's place in old. Chains and jumps go by offsets, so all of those move.
func (f family) splice(old legacyTable, ours func([]byte) bool, want chains) (fresh legacyTable, origins []int) {
	var from, to uint32
	moved := map[uint32]uint32{}
	add := func(e []byte, origin int) {
		fresh.entries, origins, to = append(fresh.entries, slices.Clone(e)), append(origins, origin), to+uint32(len(e))
	}
	for i, e := range old.entries {
		for _, hook := range rawHooks {
			if from == old.first[hook] {
				fresh.first[hook] = to
				for _, rule := range want[hook] {
					add(rule, added)
				}
			}
		}
		moved[from] = to
		if from += uint32(len(e)); !ours(e) {
			add(e, i)
		}
	}
	for _, hook := range rawHooks {
		fresh.policy[hook] = moved[old.policy[hook]]
	}
	for _, e := range fresh.entries {
		if jump := f.jump(e); jump != nil {
			binary.NativeEndian.PutUint32(jump, moved[binary.NativeEndian.Uint32(jump)])
		}
	}
	return fresh, origins
}
